# A nameless brief group later put a gap into every bill

**Found by** the tester of bills (a model).

**How it showed.** After an import of 30,000 groups with ceilings, an ended interval became a gap for all customers.

**Cause.** The group had [lost its name](brief-group-loses-its-bill.md). Once the serials had moved on by 65,536, a nameless one passed for a lost history's.

**Fix.** Whenever a book lists a serial without a name, and at each start, the monitor looks it up among the departures. That also names what 0.4.0 left nameless.

**Tests.** `GroupWatchTest.NamesTheUsageOfAGroup*`.

**Cost.** One pass over the departures for each such look.
