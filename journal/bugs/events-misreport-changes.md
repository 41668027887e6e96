# Events told of changes that were not made

**How it showed.** The tester of clients (a model) imported 100 rows of which one differed, and got 100 `group_changed` events and no `import` event. All 100 had new versions. Adding a prefix round a member reported that member as removed.

**Cause.** A small import is one command of plain puts. Events gave the difference of the groups' covers, which is what servers need, and not of their lists.

**Fix.** From level 2, a command that is marked as an import leaves out the groups that are alike, counts the rest, and adds the event. So its answer no longer has its preview's counts. Where one member lies inside another, events, the record of changes and dry runs compare the lists.

**Tests.** `KeptSettings.ASmallImport*` and `KeptSettings.AMemberIsNotCalledRemoved*`.

**Cost.** A change to a group with nested members sorts them twice.
