# trains-starve-smooth-traffic: smooth demand got 69 to 88% beside trains

**How it showed.** Smooth traffic that filled a cap by itself got 76 to 83% beside huge trains. Ceilings missed their floor when their group carried trains or jumbo packets.

**Causes.** The owner's verdict of huge trains came and went. When it went, servers cut their holds from 960 to 280 ms, and dropped packets that still had places in the pool's queue.
A ceiling's packets waited behind each train in the group's pool, and the ceiling's own short queue could not make up for the pause.

**Fix.** The verdict stands until the long queue has been served. A packet waits no longer at any pool than the shortest of its pools' queues allows. It is admitted and charged as before, so the trains wait for it.

**Tests.** `FloorBesideTrains`. The first case gets 98.7%. Of the first 400 `ceilings` seeds, five missed a floor without huge trains, and now none does.

**Cost.** Trains wait longer beside a ceiling's traffic. Smooth traffic without a ceiling still shares their queue, and their delay.

**Review.** `storms` 1100 got 87.8% with that fix. A packet that skips a queue still needs that pool's guard to be open, and the trains take each opening. So it waited for up to 255 ms, while its place at the other pool kept packets out that were ready.
Now a packet that has outstayed a pool's queue, because another pool holds it up, gives its place back and is charged when it leaves. `FloorBesideTrains.HoldsForAGroupThatGetsSomeOfItsPacketsFromTheirs` has the shape: 83 to 91% before, and 92 to 96% after, in twelve runs.

**Smooth traffic beside sparse huge trains** got 73 to 88% in 8 of 200 `shapes` schedules of that kind. Four things left its share idle:

- A full pool let a train through as one burst. It now spreads huge trains like any others.
- A cap with room gave its pool away to thin slices between trains. One that has huge trains gives none.
- A dense flow had 2 ms of queue at a pool for trains, and asked for little of its excess. It has 8 ms, and asks for all.
- A ceiling's packets skipped the group's queue only while the group was busy.

`AfterAHugeTrain/Holes` plays four of those seeds. Then 7 of 400 such schedules still missed, down to 83%, six of them at a ceiling, and one scripted ceiling got 68%.

**Tried.** Skipping the queue while the short pool still treated the packet as postponed mended the ceilings, but not jumbo packets between two full groups.

**Review.** The ceiling's test fails without the shorter wait, and the first reproduction gets 99%. No test fails any longer without the rule that the verdict stands until the queue has been served.
The `shapes` family found smooth traffic at 71 to 87% beside huge trains: see [burst-returns-as-a-hole](burst-returns-as-a-hole.md), and `LeapFilter` in [pulsed-flood](pulsed-flood.md).

## A ceiling beside huge trains

| cause | fix |
| --- | --- |
| An ask named its address only if its server had advice. Trains come to servers that have none, so they counted for the smooth address, which was thinned for them | Each ask names its address |
| A packet that paid its ceiling by a slice asked only the group's pool, and waited there behind the trains | The ask says that it holds such a place, and skips the queue too, unless that cap's traffic is trains as well |
| A packet that skipped the queue still shared the pool's pace with the trains, and left room at the guard for a burst of them | It may run 15 ms further ahead, and needs only its own room |

Of the scripted ceiling's first 20 seeds, 11 missed the floor with the first two fixes, and 2 do with the third, down to 85%. [The figures](../floor-costs.md#the-second-round) have the random schedules.

**Cost.** Three more bytes in an ask for a cap that is not full. Trains wait for all of a full ceiling's packets.

**Still open** (`FloorKnownIssue.ACeilingBesideHugeTrains`). The first train after a lull is not yet known to be one, so the pool turns full with a short queue, and refuses all until that train has left. And two trains on one server can look like a dense flow for 3 ms, which cuts the pool while it is 300 ms in debt.
Letting the queue shrink only at half of real time mended the first. It was not kept: it lengthens the wait of every cap that turns full, and ten lone CUBIC downloads were no better for it.
