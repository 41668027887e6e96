# moved-allocators-stay-dead

**How it showed.** Two allocators came back on new addresses under the same host names. After a restart of every node no traffic passed, and neither a write nor a backup could be had.

**Cause.** The roster holds addresses as they resolved when each node was added, and they replaced those that the node had just resolved from its file. Moved servers stayed out in the same way.

**Fix.** `net/routes` keeps both when they differ, and sends datagrams to both until the node speaks from one. The file's is dropped for good once the node speaks from the roster's after it, or the roster moves on from it.
Nodes now look up every server of their file, those that are not seeds on another thread.

**Tests.** `RoutesTest.*` and `NewPlace.NodesAreFoundWhereTheFileNowHasThem`.

**Cost.** The control socket reads each datagram's source. A start makes one look-up for each server that the file gives by name. The roster, and so `status`, keeps the first address.
[Replays, the other address family](replay-cuts-off-moved-node.md) and [second moves](second-move-stops-traffic.md) were mended later.

**Rejected.** Letting the file always win: a file that is out of date would cut a node off from one that was replaced under its name, which works today. Storing names: the regions that exist have none.

**Review.** The first reproduction passes, and `RoutesTest.*` fails without the fix.

**Review.** An independent tester changed every file, and restarted the nodes one at a time, those that move last. The others had heard them at the old address, and dropped the file's for good: a moved server passed nothing, and moved allocators left every server without a lease.
The file's address now waits until the roster's has been silent for a second: `RoutesTest.FollowANodeThatMovesOnlyLater`. A replaced process that speaks beside its successor is still never followed.
One that speaks only while its successor is silent, at the address that the file still gives, looks like a move, as it did after any restart. The tester's three orders passed, one run each.

**Review.** Another tester had such a process boot while its successor was cut off. It got a lease until the successor spoke, and the cap held.
A second move of the allocators, restarted last, stopped all traffic for 8 s: a node that has moved before is at neither of the two addresses that a restarted peer knows. Restarted first, they left no second under 56% of the cap, so the manual now says that. The code is as it was.
