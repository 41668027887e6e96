# A fast flow that once waited never got back to its lane

**How it showed.** In the manual's loop, 36 Gbps under a cap of 45 fell to 15 after one stall and stayed there, with all of the worker's tickets taken.

**Cause.** New packets join their line while it has any, to keep their order. A release served 256 waiters at most, whatever its room, so a batch of more than 256 kept the line growing.
`tidegate_worker_release()` also stopped at 512, and `tidegate server` asked for 512 after a read of as many or more.

**Fix.** A release serves as many waiters as it has room for, and the daemon gives it room for its last batch and 512 more. That does not help a program that passes a room of 256, as the manual did.
So when a worker holds three quarters of its tickets, a line that only the lack of room keeps from its lanes is given up: its packets are released as drops, and new ones go to the lane.

**Tests.** `node_test Rooms/Waiters.*`, with large and small rooms.

**Cost.** A data plane with too little room loses up to 24,576 packets once after such a stall. A release with much room may take longer.

**Review.** Three of the four tests fail without the fix, and the first reproduction passes. By the code, a line is given up only after a release that lacked room for it.
