# moved-allocators-stay-dead

**How it showed.** Two allocators came back on new addresses under the same host names. After a restart of every node no traffic passed, and neither a write nor a backup could be had.

**Cause.** The roster holds addresses as they resolved when each node was added, and they replaced those that the node had just resolved from its file. Moved servers stayed out in the same way.

**Fix.** `net/routes` keeps both when they differ, and sends datagrams to both until the node speaks from one. The file's is dropped for good once the node speaks from the roster's, or the roster moves on from it.
Nodes now look up every server of their file, those that are not seeds on another thread.

**Tests.** `RoutesTest.*` and `NewPlace.NodesAreFoundWhereTheFileNowHasThem`.

**Cost.** The control socket reads each datagram's source. A start makes one look-up for each server that the file gives by name. The roster, and so `status`, keeps the first address.
A node that moves to the other address family is not followed. Whoever can replay a moved node's datagram from its old address cuts it off from that peer until the peer restarts.

**Rejected.** Letting the file always win: a file that is out of date would cut a node off from one that was replaced under its name, which works today. Storing names: the regions that exist have none.

**Review.** The first reproduction passes, and `RoutesTest.*` fails without the fix. Nothing was found.
