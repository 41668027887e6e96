# The lab and its auditor

Measured on a 32-core virtual machine that was busy with other work, with load averages of 18 to over 100. The
timings are therefore upper bounds.

## One auditor, with no IO

The simulator has to audit 100,000 small runs and the lab one run of 35 million packets. Two auditors would have drifted
apart, so there is one function from records to a report. A record is 16 bytes, with times in whole microseconds in 32
bits, which is what limits a run to an hour. Auditing online, as packets arrive, would need less memory, but a held or
paused packet can arrive seconds late, and records that are kept can be audited again after the auditor is mended.

For 20 s at peak (12.6 million packets), reading the records and auditing them took 3.5 s and 401 MB on one core. The
packets took 54 MB on disk, 4.3 bytes each, as differences in byte planes under Zstandard.

With a thread on each of 32 cores, the audit of a minute at peak (35 million packets) brought the lab to 1.67 GB, because the
largest groups were all in hand at once. Threads now share a budget of a twentieth of the packets. Auditing the same records
then took 1.09 GB and 4.5 s.

The auditor states the promises' numbers itself (`audit/terms.h`), so that a longer lease in the servers cannot loosen
the check on leases.

## Two views of who is reachable

A fault is in force at some moment between the call and its return, and a restarted allocator may answer heartbeats before
it says that it is ready. With one timeline, either choice of moment can blame the product wrongly: a server that is
deemed unreachable may hold a lease, and one that is deemed reachable may be dead. The auditor replays the faults twice.
Service is owed by the pessimist's timeline, and the safe share binds by the optimist's.

## The floor for packets between two groups

The first rule counted such a packet as demand on one cap unless the ideal policer had refused it for the other cap alone.
The simulator refuted that (seeds 71 and 82 at the time). A group's only row also crossed another group's cap, which other
rows loaded to 3.5 times. A fair part of that cap was 57% of the first group's own, and no promise says how a cap is divided
among flows, yet the auditor reported a broken floor. Now shared packets are demand only while, by the rows, the other cap
has room for all that this cap would pass, and has had its own time to recover.

## Recovery when disturbances come together

Traffic that moves as its servers die makes two disturbances a fraction of a millisecond apart. At first a stretch too short
for a window was judged by the few packets in it, which could enter the same move twice, once as 0 ms. Such a stretch now
counts as the time until the next disturbance, and a watched group's figures for a move leave it out.

## Generators and sinks

UDP segmentation offload would send the peak load with far less CPU, but only by turning every row into trains, and pacing
is what the thin-slice cases test. The generators use `sendmmsg`, and sleep for at least 100 µs. At 630,000 packets a
second they were 1.4 ms late at p99 and 29 ms at worst, none was lost, and the whole lab took 4.1 cores. The region took 7.6.

A generator that has stalled could send its backlog at once. The second would then look fully offered, although the region
had nothing to forward for part of it, and the floor would break through no fault of the product. A packet more than 50 ms
late is not sent and counts against the run's validity. A test freezes the lab for 300 ms and expects an invalid run.

At first each generator had a fixed set of servers. Seed 8821 puts 163,000 packets a second on one server for five seconds, so one of 14 threads
was due 190,000, at about 8 µs each. It fell 50 ms behind, and the harness lost 0.43% of the packets. Now one thread writes the schedule to the log a second ahead, and
the generators wake in rotation and take whatever is due (828dc59). The same minute was then 0.12 ms late at p99 and 1.1 ms at worst, at a load of 35,
and lost nothing. In a later run on the busy machine the generators kept up, but that one server did not: its socket overflowed (0.04% of all packets), and its
group's emptiest second was 84% (ba7e992). The price of dealing is that two generators can reorder a row's packets on their way to a server.

Each server has its own sink socket, so that an overflow there is known to be that server's packets.

## The workload's mix

A few dozen groups carry most bytes, so drawing each row's pacing and length independently would let the mix wander from
seed to seed. They are dealt in proportion to what each kind is still owed. Four seeds gave 584,500 to 586,400 packets a
second.

## Real TCP

The kernel at hand has neither `netem` nor `tc`'s police action. The central policer is a token bucket filter with room for
one packet, and a relay in user space delays the acknowledgements. At first no connection came up: the tunnels all had one
Ethernet address, and a VXLAN device drops frames from its own. They now have fixed neighbours.

Goodput in Mbps at 4217be8, for a strict cap of 100 Mbps on 8 servers, one run of 6 s each:

| round trip | algorithm | flows | tidegate | 10 ms burst | ratio | 100 ms burst | ratio |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 ms | cubic | 1 | 94.9 | 95.8 | 99% | 96.5 | 98% |
| 1 ms | cubic | 8 | 96.5 | 96.4 | 100% | 96.6 | 100% |
| 1 ms | cubic | 64 | 96.7 | 96.4 | 100% | 96.6 | 100% |
| 1 ms | bbr | 1 | 92.6 | 93.9 | 99% | 96.4 | 96% |
| 1 ms | bbr | 8 | 94.8 | 96.5 | 98% | 96.6 | 98% |
| 1 ms | bbr | 64 | 95.9 | 96.4 | 100% | 96.4 | 100% |
| 20 ms | cubic | 1 | 96.0 | 85.4 | 112% | 93.5 | 103% |
| 20 ms | cubic | 8 | 97.1 | 88.1 | 110% | 96.5 | 101% |
| 20 ms | cubic | 64 | 96.0 | 96.5 | 100% | 96.5 | 99% |
| 20 ms | bbr | 1 | 95.9 | 96.9 | 99% | 96.3 | 100% |
| 20 ms | bbr | 8 | 95.3 | 96.4 | 99% | 96.6 | 99% |
| 20 ms | bbr | 64 | 96.9 | 96.4 | 101% | 95.8 | 101% |

## What the peak workload holds

| | |
| --- | --- |
| groups | caps of 10 to 400 Mbps (times `--cap-scale`), most of them small; 70% strict; heavy-tailed sizes; a tenth with IPv6, some with IPv4 prefixes |
| demand | 30% of the bytes are for groups over their cap, 30% for those at 50-100% of it, and 34% for lighter ones. The rest is for the nine groups in ten, or more, that use under 1% of their cap |
| placement | an active group is on one server to all, in up to four tiers of unequal load, and moves every 2 to 10 s (never, with `--steady`) |
| packets | of the active groups' bytes, about 58% are Poisson, 28% even and 14% in trains of 5 to 20; lengths are `imix`, 576, 1250, 1500 and 9000 |

The hard cases, from `gather` on in `tidegate lab cases`, have no fault in them, and draw their rates, sizes and counts from the seed. Every promise must hold in all but `trains`.
A server that "falls silent" is paused, so that no closed socket gives it away, and is killed before it returns.
