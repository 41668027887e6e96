# An address loses traffic within its minimum after its server has stalled (open if it keeps stalling)

**Found by** the tester who checked a record against every promise (a model).

**How it shows.** An address was offered 0.8 Mbps, within its minimum of 1, beside floods. In the three half seconds after its server had paused, it got 55, 77 and 88%. If the server keeps stalling, the loss goes on. Release 0.4.0 does the same.

**Causes.** For 1.5 s after a silence a server gets no slice, and a full pool gives it only what the others leave, as its tokens may be lost. That rule made no exception for minimums.
And if the server [keeps falling silent](flapping-server.md), other servers' slices are planned without its demand, minimums included.

**Fix.** The pool takes asks within a minimum from such a server as from any other: `AMinimum.IsKeptOnAStallingServer*`.

These are 30 simulated cases, with minimums of 1 to 14 Mbps in a cap of 20. The figure is what the address got between stalls.

| stalls | the flood | before | after |
| --- | --- | --- | --- |
| 500 ms in every 5 s | either | 71 to 100% | 98 to 100% |
| 140 or 500 ms, 1.3 s apart | in the pool | 24 to 66% | 98 to 100% |
| 45 or 82 ms, two or three times a second | in the pool | 10 to 28% | 69 to 96% |
| Those four patterns | with a slice | 13 to 100% | 15 to 100% |

**Cost.** No case's emptiest second fell by over a point.

**What remains** is the second cause: `FairnessKnownIssue.AMinimumOnAStallingServer*`. No fix was tried. Planning for such a minimum would leave its share idle in each stall, which is what once held a cap to 52%.

## The fix starved another minimum

**Found by** the next tester of the record (a model). A cap of 10 Mbps had a minimum of 7 on a server that stalled for 140 ms in every 1.4 s, one of 2 on a healthy server, and a flood on a third. The healthy server's address got a mean of 31% of its minimum, where 0.4.0 gives about 80%.

**Cause.** The pool is planned without the stalling server's demand, so it had room for the small minimum alone. The fix let the large one in as an equal.

**Fix.** A server that keeps stalling yields again, if another server has lately asked within a minimum. The tester's script now gives means of 100%. The test is `AMinimum.IsKeptBesideALargerOneOnAStallingServer`, which had 34%. A first form counted the stalling server's own earlier asks as another's, and `AMinimum.IsKeptOnAStallingServer*` fell to 75%.

**Cost.** Beside another server's minimum, the stalling server's address is back at the table's "before".
The tester of the latest fixes (a model) showed that one small packet a second is enough for that: 40 to 100%, where 0.4.0 has 9 to 100%, and as little as 2% with stalls of 200 ms. The test is `FairnessKnownIssue.AMinimumOnAStallingServerBesideATrickle*`.

Two forms that yield only after the healthy server has been refused mended that, and were left out, as they cost the healthy server's address. These are single runs of real processes on a busy machine.

| the stalling server yields | beside a trickle, it gets | the healthy address's emptiest second |
| --- | --- | --- |
| after any ask (kept) | 40 to 100% | 96 to 98% |
| for 4 s after a refusal | 100% | 90 to 91% |
| from a refusal until the asks cease | 100% | 76 to 97% |
