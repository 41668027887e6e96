# flapping-server: one flapping server held a group at 52 to 85% (open in part)

**How it showed.** A healthy server was offered more than the cap, and another four times as much. The second was cut off or paused again and again.

**Cause.** A server that was lately silent got no slice, but its demand still counted, so most of the cap moved to the pool for it. At each silence that share had to move back, and could not while tokens for the silent server were out.

**Fix.** A server flaps once it has been overdue twice in 3 s. The other servers' slices are then planned without its demand, as for [a pulse](pulsed-flood.md), and it gets what they leave, or 3%.

**Test.** `FloorBesideAFlappingServer`. Six simulated patterns gave means of 56 to 93%, and now give 97% or more.

**Cost.** On a full cap, traffic through a flapping server gets little until it has been calm for 3 s. One silence changes nothing.

**Review.** The test fails without the fix, and the first reproduction passes. Random patterns still got as little as 75%:

- A paused server that needed nothing from the owner was never overdue, and its first pause lengthened its short lease past the next. The owner now asks a quiet server for an answer every 60 ms while it holds over a tenth of a full cap (`FloorBesideAPausingServer`).
- Pauses of under 60 ms never counted. They now add up, each by the square of its length (the case of 45 ms).
- What a flapping server had saved up counted as pooled demand, and took the healthy server's slice. Only its reports count now, unless nobody else has demand.

The checks cost up to 17 round trips a second for each such server.

**A healthy server flapped.** When its path grew by 40 ms, every answer was late until the link had learnt that, and on such a path one lost frame looked like a silence of 57 ms. The server then got 3% of a full cap for 3 s.
A run of late answers is now one silence, as long as its slowest frame waited, less a round trip: `EvenLongPaths.MakeNoServerFlapWhenTheyGrowLong`. In 32 such runs, a server was starved in 6 and now is in none. With 2% loss it was in 25, and still is in 5, when a frame is lost while the link is learning.
Letting the link jump to the longer path after two slow answers did not help.

**Thin flows beside it.** After each short pause, the server's backlog filled the pool's queue, and the next pause lost those tokens: seconds of 89%. On a full cap it now gets only what the others leave of the pool, and none of its long queue while they can fill it: `FloorBesideAPausingServer.HoldsForThinFlowsInThePool`.
On a cap with room nobody counts as flapping, since its asks are the better measure there. When most servers flapped, their rough reports had held a cap at 80% load to 76% of that.

**Its second silence.** In 3 of 150 random patterns a second had 87%. The one that was traced has long pauses: a server flaps only once its second is over, and until then its asks draw the cap into the pool, whose cut waits for its lost tokens.
Counting it as flapping after one long silence mended three such seeds of three. That was not kept, since every server that came back would get 3% of a full cap for 1.5 s.
The pool is now [left uncut while it may have lost tokens](../fewer-numbers.md#floors-that-were-mended): `RareSchedules.KeepTheirFloorsThroughAServersSecondLongSilence`.

**Still open.** One of 200 new patterns, with pauses of 82 ms in every 458, has a second of 89.5%. It was not traced: `FloorKnownIssue.RarePatternsOfAFlappingServer`.
