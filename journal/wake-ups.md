# The cost of a packet at low rates

## The problem

A flooded server forwards a packet in 1 to 2 µs. At peak, each of 96 servers on one machine sees about 6,000 a second, was woken for
nearly every one, and took 12 to 14 µs. On a small or busy machine the servers then starved each other, the allocator and the
generators, which showed as shortfall and broken floors.

All figures are for 12 s of the peak workload (seed 8821), on a 32-core AMD EPYC virtual machine that other work kept at a load of
20 to 70. Runs differ by a tenth in CPU time, and by more in shortfall.

## When to read

| option | cores | servers' CPU a packet | median delay | shortfall |
| --- | --- | --- | --- | --- |
| Wake for every packet | 32 | 13.7 µs | 0.34 ms | 0.06% |
| Read a busy socket every 500 µs | 32 | 10.9 | 0.53 | 0.06% |
| Every 1 ms | 32 | 8.9 | 0.85 | 0.07% |
| Wake for every packet (56dbb5e) | 8 | 7.8 | 1.2 | 1.4%; invalid, 3.6% lost |
| Every 500 µs | 8 | 7.5 | 1.3 | 2.0%; invalid, 23 floors broken |
| Every 2 ms | 8 | 6.2 | 1.6 | 0.13% |
| **500 µs, and up to 3 ms as wake-ups come late** (c80d442, with a gap of six times the lateness) | 32 | 10.8 | 0.50 | 0.06% |
| The same | 8 | 6.9 | 1.2 | 0.10% |

The fixed gaps are c80d442 with `kUsualGap` and `kLongestGap` made equal. No one gap suits both machines: a long one adds delay for nothing where cores are free.
A late timer is the sign of scarce cores that costs nothing to read. In three alternating pairs at a load of 55 to 68, shortfall was 0.38 to 3.4%
without pacing and 0.11 to 0.39% with it.

The strict cap is not involved. A packet waits in the socket before it is admitted, and leaves as promptly afterwards as before.

## What did not help

These were throwaway changes to c80d442. Where a ratio is given, half the servers of one run had the change, and a second run swapped the halves.

| change | result |
| --- | --- |
| Sort each batch by length, for longer segmented messages | 5% less CPU, and that with flows reordered |
| Reuse the buffers of held packets, and enlarge the allocator's caches | 1% less |
| `-fno-semantic-interposition -fno-plt` | 0.5% less |
| Huge pages for the heap | no change |
| Wake for timers between reads as well | about 12% more CPU, and no less shortfall |
| Ask the scheduler for slices of 300 µs | the same mean wait for a core, and a third to a half less of it in waits over 2 ms. Shortfall showed no difference beyond the noise |
| Shorten the gap until a small socket buffer holds a 10 Gbps burst (170 µs for 208 KiB) | With trains of 100, 0.001% of packets overflowed rather than 0.04%. But on 8 cores the harness lost 13% rather than 0.03% |

The profile is flat: no function takes 4%, and about two thirds of the time is the kernel's. The likely reason is that each wake-up starts with cold caches,
so only fewer wake-ups gain much.
