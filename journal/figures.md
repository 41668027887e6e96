# Figures beyond shortfall

## The problem

The lab scored shortfall and little else, and the core was tuned to it: 0.03% at peak, bought with long queues. Shortfall is also blind to a cap with room
whose trains are dropped, as the ideal policer drops them too, and to which server's packets pay for a full cap.

With the new figures, the core of 39e22d0 scores this on 16 s of the simulated peak workload (one run):

| figure | target | measured |
| --- | --- | --- |
| delay of smooth caps, p99; the worst busy one | 10 ms; 20 ms | 193 ms; 269 ms |
| of lumpy caps that are full; under 90% | 250 ms; 10 ms | 262 ms; 84 ms |
| loss under the cap | 0.01% | 0.003% in all, and 3.4% for one cap |
| unfairness | 10 points | 37 points |

## Where the definitions left a choice

| question | choice | why not the other |
| --- | --- | --- |
| How long is a train of `imix`? | its mean length | At its longest, twenty packets would count as 30 kB where 7 kB is usual, and smooth caps would get the lumpy caps' allowance |
| Is a miss "under huge trains" by cap or by second? | by second. A cap can have a breach of each kind | Each cap used to report only its worst second, so one spell of huge trains would have hidden any other miss |
| What is "one busy address"? | one with 90% of the bytes, and only its packets count | A limiter that shields a quiet address gives its servers no loss, and that is not unfair |
| Whose waits are limited? | every running server's. One that may go by old settings gets the longer limit, if the cap has any changes | Scoring only reachable servers would leave safe shares unchecked |

The 18 seeds of the first 4,000 that missed the floor all turned out to be under huge trains, and no packet in them was overdue.

## Whose fault is a full socket?

Every overflow of a running server used to be the harness's loss. So the case `scanner`, which overloads a server's one thread, gave an invalid run. It now gives a broken floor (37%),
and a server that is stopped for a second behind the lab's back does too.

An overflow is excused only if that server's threads waited for a core for a tenth of the last 400 ms, by the kernel's `schedstat`. The tenth is a judgement and was not tuned. We built no other rule, but rejected two.
The host's idle time misses a server that is confined to a few cores. Pressure stall information is for the whole host, so one starved process anywhere would excuse all.
`schedstat` does not see time that a hypervisor steals, so such a stall is charged to the server.

## Hard cases from a seed

Fixed numbers invite tuning to them, so the hard cases draw theirs. In the simulator, on seeds 1 to 12, the core of 39e22d0 misses the floor in 12 of `gather` (77-86%), nearly all of
`crowded-trains` (75-90%) and 2 of `trains` (81% and 88%).
