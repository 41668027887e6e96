# An interval that was copied from a peer hid its nameless bytes

**Found by** the tester of bills (a model).

**How it showed.** After an adoption, one allocator listed no `#SERIAL` row for 600 kB, and showed no gap. Its peers did both.

**Cause.** Only booking a statement listed a serial without a name. Copying an interval did not.

**Fix.** The one function that adds to the sums lists their serials. A report also takes no preview of an adopted statement, or of one from a lost period: a preview has only the keys that were asked for, and so cannot show such bytes.

**Tests.** `UnprovenTimeTest.ACopiedIntervalLists*`.

**Cost.** After an adoption, the gap closes when the statements are booked, which is some seconds later than a preview would have closed it.
