# A paused guest was billed, and marked every bill

**Found by** the tester of routers (a model).

**How it showed.** Nobody read a guest's TAP for 10 s. It was billed 12.5 MB for the 1.39 that the TAP took, and all customers of that server had a gap for as long as it lasted.

**Cause.** Behind a queue, a traced packet does not learn that the driver has dropped it.

**Fix.** A TAP that has dropped packets, and has not been read since the last look, is billed nothing until it is read again. That second is a gap too. Its packets still go to it, so a guest that wakes waits for nothing.

**Test.** `Bills.test_a_guest_that_does_not_read_its_tap_*`. The finder's case now has 2.25 MB, and a gap of 1 s.

**Left.** Any other driver that keeps dropping behind a queue, or a TAP that is read too slowly, is billed and makes gaps for as long as that lasts.
