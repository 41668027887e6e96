# replay-cuts-off-moved-node: one old datagram lost a moved node for good

**Found by** the author of [the fix for moved nodes](moved-allocators-stay-dead.md) (a model), as a cost of it.

**How it showed.** A datagram of a node that had moved, repeated from its old address, made the receiver send there until it restarted.

**Cause.** The roster's address wins if it speaks after the file's, so that a replaced process is not followed. A frame's tag proves who wrote it, but not when or where.

**Fix.** From level 2, such a datagram only raises a doubt. The transport asks at that address with a fresh nonce, and only a node that listens there answers. The same question finds a node that has moved to the other IP family, whose datagrams come from another socket.

**Tests.** `MovedNode.*`.

**Cost.** Two small datagrams a second for each address in doubt. A replaced process is followed for up to 0.5 s longer. Level 1 keeps the bug.
