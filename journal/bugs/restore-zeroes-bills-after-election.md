# After an election, another region's backup took a group's bill away

**Found by** the tester of upgrades (a model).

**How it showed.** A younger region's backup was restored in an older one that had since had an election. `usage acme` fell from 600,000 bytes to 0, with no gap. [An earlier fix](images-reuse-a-serial.md) brought this, and no release had it.

**Cause.** Any serial between a region's first and its last passed for its own. Since serials leap at each election, that range takes in other regions' serials too.

**Fix.** A backup whose first serial differs from the region's is another's. Its serials then replace none that this region gave, unless this region knows them.

**Test.** `Identity.NorDoesItRenumber*`.

**Cost.** None.
