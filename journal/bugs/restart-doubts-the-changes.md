# `explain` doubted changes that it had on record

**Found by** the tester who tried the status page as a new user (a model).

**How it showed.** After a drain and a restart of each allocator, a look back said "no record of the changes since", beside those very changes.

**Cause.** An allocator logs only versions that change a group. At its start it took any higher version for one that it had missed, also that of a change to the fleet.

**Fix.** It begins at the last version that changed a group, which the log of events tells.

**Test.** `Past.ARestartAfterAChangeOfTheFleet*`.

**Cost.** A start reads the events back to that change.
