# even-paths-move-the-owner: the owner changed every 2 s on paths of about 50 ms

**How it showed.** In the [independent check](../independent-check.md), finding 29: with every server 48 ms from every replica, the owner moved ten times in 20 s, and full caps had seconds of 74%.

**Cause.** A server counts an answer as missed if it takes over 50 ms. The owner has more work than the other replicas, so on such a path more of its answers fall just past that, and whoever owns is graded half as good.

**Fix.** An answer is also quick if it is within 5 ms of the path's least round trip, up to 55 ms. Paths under 45 ms are graded as before.

**Test.** `EvenLongPaths.GiveNoReasonToMoveTheOwner`. Without the fix its three seeds move the owner 6, 5 and 5 times, with seconds of 81 to 89%. With it, five mixes of delay, jitter and work that had moved the owner move it no more, and keep the floor.

**Cost.** None measured. The same edge now lies at 55 ms, beyond the paths that are promised for.

**Review.** Simulated for 12 s each on 4 and 8 servers, with round trips of 30 to 48 ms, up to 4 ms of jitter each way, and 10 to 200 µs of work for each message and step: the owner moved in none of 104 mixes.
