# One policer

## The problem

The control thread ranked and weighed packets in floating point, and lanes did so in integers by other rules. Every packet of a small full cap took the control thread's way, which on a router is a TAP.
With a quarter of its traffic on 14 full caps of 11 Mbps, a router sent 24 to 27% of all packets to its daemon.

## What is shared now

`datapath/ranking.h` has no state and no floating point, and `datapath/cap_chain.h` walks a slot's caps. The control thread, the workers and the kernel run both. Lanes gained the rule that what a full ceiling passes is light at its group.
Minimums and side traffic are still ranked only on the control thread. **The two queues were not merged, and the source grew by about 350 lines,** where it was to lose 500 or more.

## A small full cap

Without a queue, a strict cap loses its bucket's depth from each second, and random packets need about 15 ms at 11 Mbps.

| option | outcome |
| --- | --- |
| A lane with a guard of its own, fed from the last second's history | On paper it only halves the loss, since ranks need a reserve. It would also change `enforce`. Not built |
| A very shallow lane, at which fair packets wait | On paper most of them would wait. Not built |
| A lane if `busy_depth()` fits 16 ms (`060ed453`) | It hardly opened: 20% of packets still went to the daemon. Batched reads look lumpy, and [the caps did not look full](bugs/overloaded-router-hides-demand.md) |
| **A lane if four lumps fit, while the server is strained** | Chosen. It closes if it idles too much. An idle server keeps its queues, which pass over 99% of a slice, where such a lane passes over 97% |

| that router, on three cores of a busy machine | to the daemon | CPU ÷ plain forwarding |
| --- | --- | --- |
| Before | 24, 26 and 27% | 3.15, 3.15 and 4.37 |
| After, with no standby | 0, 0 and 0% | 2.32, 3.09 and 2.02 |
| One large full cap, in those later runs | 0 to 1% | 2.21, 2.42 and 1.77 |

So small caps now cost about what a large one does, and the target of 1.8 is missed. The first two rows were not run alternately. With a standby on the daemon's one core, most runs lost the lease while that started, and forwarded 10 to 63%.
One such run had no cap full. That was not traced.

A tester (a model) then found that TCP beside a flood fell to 0.2 Mbps of 10 in such a lane. So only caps without TCP get one, which leaves out most real customers.

## A flood without a lane

The reading core halves an address's flood at random until 5 to 10 times its fair rate is left, and reports the rest as a lane does. A packet carries its halvings, so a second screen and the control thread's ranks allow for them.
Letting each survivor stand for the dropped bytes would need no reports, but would look like huge trains.

Three simulated caps of 1 to 10 Mbps were flooded 20 to 100 times over. On one seed, screens took the held packets from 100 to 18%, but the shortfall from 0.72 to 1.12%. One recovery took 119 ms, as the advice lagged.
So `e1a677e9` screens only on a server that holds too many packets.

## The library

`packet_path_bench ipv4-overloaded`, as times DPDK's speed. Each step is one run on a busy machine, and includes those above it.

| step | ratio |
| --- | --- |
| Before, and with the shared ranks | 1.09 and 1.09 |
| [A stale backlog](bugs/full-lane-idles-for-a-slow-lanes-backlog.md) no longer sends full caps to the control thread, and a bill is counted at one end only | 1.52 |
| The bill and the address's chance are prefetched | 1.93 |
| The ruling returns in two registers | 1.66 |
| The chances lie in a huge page | 1.86 |

The last two removed stalls that profiles showed, but their gain is below the noise. Five alternate pairs then gave 1.32 to 1.47 before, and 1.69 to 2.07 after.

## Linux 6.1

The shared rules took its verifier from 262,000 steps to over the million allowed. Exporting the look-up of a chance did not mend that. Exporting the report too, and hiding a route's state from the verifier between its steps, left 670,000.

## Tuned numbers

`tuning.h` has 133, from 151, and the target was under 120. **No mechanism went.** Eighteen numbers now follow from a promise, from another number or from a rule.
`a076aeea` claimed 32, but 14 of its formulas only fitted the old values and tied unrelated things together, so those went back.

## Checks

The first version failed none of 100 storms, 16 loads, 16 ceilings and 12 shapes, and the second none of 15 loads. Integer luck redraws every seed with a full cap. That alone can fail
`TrainsThatComeAndGo.KeepTheFloorOnALongPath`, which plays 60 seeds of a case that misses about once in 100.
