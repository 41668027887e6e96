# huge-trains: trains of over 2.5% of a second miss the floor (open)

**How it shows.** Random trains of 47% of a second's cap, at 1.1 times the cap, get 57% in their emptiest second: `FloorKnownIssue.HugeTrains`.

**What no design can fill.** About 2.3 such trains come each second, at random, so one pause in ten lasts over a second. A limiter can fill a pause only with packets that it holds, none for over 1 s, and the strict cap forbids making up for it afterwards.
After a pause of 2 s, one second is empty whatever it does. [One central shaper](../thin-slices.md#trains-that-nothing-carries) misses too.

That argument does not cover the seconds that the auditor scores, which were each offered more than the cap. A central limiter could fill those, if it sent whatever the last second had room for at once, and held the rest for a full second.
This design cannot: a burst must be paid for while its share is sure to be held, which is 400 ms at most.

**Review.** That is no proof about all leased designs. One could pay for a burst from the idle second before it, if the share's next holder waited out a whole second.
That would fit the floor's 2 s, but a lost holder's share would be out of use for over a second rather than 200 ms. It was not tried.

**What was mended.** Misses that came from the owner's verdict flapping, and most of those of smooth traffic beside such trains: see [trains-starve-smooth-traffic](trains-starve-smooth-traffic.md).

**Tried.** Trains of 14, 29 and 47% of a second, at 1.15 to 3 times the cap, in 192 simulated runs of 12 s:

| a full pool's burst | runs that miss | mean of the emptiest seconds |
| --- | --- | --- |
| 50 ms, as now | 34, nearly all with the two larger sizes at 1.5 times the cap or less | 90.0% |
| By the trains' size, as before | 32 | 90.5% |
| 380 ms, not spread | 151 | 79.4% |

**On a far server.** The tester of the relays' fixes (a model) put a group on one server 120 ms from the allocators. It offered 174% of its cap, mostly in trains of 22% of a second's cap, and got a mean of 16%, on 0.4.0 too. Trains of half that size got 99%.
A server reports no rate that could be wrong by all of itself, and with under 5 to 20 trains a second the estimate never gets better. A near server then asks for tokens, but a far one kept its default slice: 2% of the cap among 24 servers.
A far server now reports such trains if they could fill the cap, unless others already do: `HugeTrainsOnAFarServer.FillTheirCap`. Trains of 11 to 39% of a second that got 2% now get 69 to 100% in the simulator.
Eight runs of real processes on three servers had means of 48 to 100% before, and 88 to 100% after.

The cost is that random trains leave their slice idle now and then. Beside smooth traffic at 80% of the cap on another far server, the emptiest second fell from about 80% to 50 to 71% in four cases of 30, and rose in three.
Reporting all trains, however little they offer, also mended those under the cap. It was not kept: beside a smooth flood, it turned seconds of 99% into 50%.
So trains that fill a cap only through several far servers together still get their default slices: `FloorKnownIssue.HugeTrainsSpreadOverFarServers`.
