# A slow start needs the cap before its mean rate does

**The problem.** With round trips of 20 ms or more, CUBIC [settled far below its cap](bugs/slow-start-outruns-its-slice.md).
It sends each window at the speed of its link, and ends its slow start when a window has to queue. Slices followed the mean
rate, which is then still a small part of the cap. Even a lone router had only its default slice, half of the cap.

**The cure.** A server whose TCP has used a third of its lane, or asks the pool, reports a *wish*: four times its slice, or
its last wish. The owner meets wishes out of the cap's room, and recalls the default slices if that is short. A wish lasts
2 s, through any pause. It is not demand, so it makes no cap look full, and yields to all real traffic. Wishes under
300 Mbps are not made, so smaller caps are as they were.

The first figures are for the 66 seeds of `sim fuzz --family downloads --seeds 400` that have CUBIC, 20 or 100 ms, and at
most 20 Gbps.

| change | what it gave |
| --- | --- |
| No wishes, but the next row's change | 10 seeds under 95% of a shaper, five of them under 45% |
| A rise of TCP's demand is spread over its pause | Seed 0 went from 76% to 138% with wishes. A window had been taken for a flood at its link's rate, which cost it the queue. Seeds 12, 34 and 66 moved by about a point at most |
| Wishes, from half of the lane | 4 of 66, at 90 to 95% |
| From a third, and TCP may fill 12 sixteenths of a lane with room, not 9 | **3 of 66, at 90 to 94%.** The two were not run apart. Half was too near TCP's limit, and one window in a test made no wish at all |
| Not kept: a slice whose wish is cut short drops after 20 ms, and does not ask the pool | Worse: seeds 34 and 73 got 70 and 84%, against 90% and a pass |

Nine sixteenths was meant for the lower ranks of a full cap. On a cap with room it was a slip, and the reason why
`FastTcp.PacedSender*` had been given an easier scene. That test has its first scene again.

**What is left.** With 100 ms on several servers, each has a fixed part of the cap, though their windows come at different
times. One shaper gives each all of it in turn. Seed 34 passed before, when half of the room stayed in the pool, and now gets 94%.
In seed 331, UDP at 80% of the cap starts at the same instant, and the one flow waits behind it for the first slice.

**Costs.** One fast burst can recall a cap's default slices for 10 s, and other servers' first packets then wait for a token.
A report has five more bytes while it carries a wish. No tuned number is new.

Other ways were weighed and not built. Reporting the rate within a window would make the cap look full. A plain flag would
hand the whole cap to any short burst. The simulated sender still lacks Linux's test of trains of acknowledgements.

**Real packets.** [The manual](../docs/performance.md#on-large-caps) has the runs. Eight flows at 10 Gbps and 20 ms had 50, 82 and
74% with one thread and no wishes, and now 26, 99 and 99%. Threads and wishes were not run apart there. On a busy machine, at 2 Gbps
with one thread before and two after, single runs with 1 and 8 flows went from 81 and 91% to 99 and 96% at 20 ms, and from 102
and 88% to 95 and 90% at 100 ms.

## Threads

A router had one packet thread for every eight processors, and one thread holds about 8 Gbps of TCP. It now has one for every
two, up to four. At 10 Gbps, 8 and 64 flows went from 81 to 92% to 99%. An idle thread wakes every 4 ms, and an idle
daemon with four took 0.22 to 0.29 of a core while `tbf` shaped the traffic. Their memory was not measured.
