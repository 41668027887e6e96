# Auditing a region on separate hosts

> **Partly superseded** by [the core](core.md), where it speaks of tokens. The "desk" was the part of the owner that handed out tokens; [pools](../docs/developers/slices.md#tokens) do that now.

## The problem

The lab's first way with an operator's region was one host that sends every packet and is every server's next hop, so that one
clock times them all. On 99 virtual machines whose network runs through tunnels, that gave valid runs only at 200 Mbps, a twentieth of the
peak workload. Across three zones it gave none. The tunnels cost CPU for each packet and lose some, and the lab counts such
losses as the product's shortfall.

## Options

| option | for | against |
| --- | --- | --- |
| One sink, a lower rate | one clock | a twentieth of the load, so the leader and the token desk are hardly tested |
| Several sinks | each takes less | several clocks anyway, and 1.1 million packets a second still cross the tunnels |
| Each host sends batches of records to one sink, which times them on arrival | one clock, little traffic | the wait for a batch and the network's jitter blur every time. The bound is then a tail of the delay, and must shorten the windows |
| Each host times its own packets, and its clock is measured | kernel times, no loss, no traffic to speak of | needs a bound on the clocks. Customer packets no longer cross a real card |
| The same, trusting NTP or PTP | no code | no evidence in the run. These hosts' clocks were from 9 ms behind to 20 ms ahead, and gained -19 to 49 ppm |

## The choice

Taps: each host times its own packets. The bound then rests on the *quickest* exchange in each 2 s rather than on the slowest
packets, so load barely moves it: from 1.76 to 1.88 ms in five runs in one zone, and from 3.9 to 4.1 ms across zones with a round
trip of 4 ms. All ten of the first runs were valid at the full 4 Gbps, and the harness lost none of their 198 million packets.

One straight line serves a whole run. A line for each stretch would follow a wandering clock better, but its noise would
stretch and squeeze single seconds, and the safe share has no tolerance for that. Any wander shows in the bound instead.

With one sink, windows are shortened by the bound, so that the lab never accuses wrongly. With taps they are not. The product
runs to within 0.2% of the limit, and 4 ms off a window would forgive a leak of 0.4%. The price is that a bad clock could cause a false
breach, so the report gives the worst window at both ends of the bound. The upper end is pessimistic: it takes every
path to be wholly lopsided and every host to err in whichever direction adds bytes, at both edges of the window.

A tap takes no faults from the lab. It would have had to run programs on the word of an unauthenticated port.

## Wrong guesses

- Sizing for 1,000 servers by traffic. Ten hosts of 8 cores carry the peak workload at under 70% CPU. While 15 million members were imported
  into their 100 processes each, servers lost 10 to 40 leases apiece. On twenty hosts they lost one.
- Asking less often to relieve the leader. With 500 servers and 150,000 groups it was saturated either way. Shortfall in one run each was
  10.7% as it stood, 4.5% with a gap between a cap's rebalances of 100 µs for each holder past 96, and 3.3% if the ration of token requests also did not grow with
  the fleet. The floor broke in all three.
- Reloading the groups for each run. At 300,000 groups that took two to six minutes, against a run of 12 s. The lab now compares with
  an export first.

## How the clocks' bound is found

The hosts' clocks need not agree. Each tap asks the lab for its time 50 times a second, from before the traffic until after
it, and moves its records to the lab's clock by a straight line through the quickest answers. The lab read its clock between
each question and its answer, so in every 2 s the exchanges bound the line's error, however lopsided the path. The bound is
about half the shortest round trip. It assumes that a clock keeps its rate for those 2 s, and while its host is cut off.

No verdict allows for this error: windows are a full second. The report gives the sum of the two largest bounds, and the
worst strict window if a second were shorter or longer by that much (`harness.taps` in `report.json`). The strict promise is **proved** only if
`worst_strict_window_lengthened` is at most 1.01, and the line "Strict proof" says so. A run is invalid
if the sum passes 10 ms, or if a tap's records do not arrive, so keep the taps running on hosts that you cut off, and heal
the network by the end.

The `--taps` port takes TCP and UDP, without authentication. A tap sends traffic only to addresses of its own host.

## Delay on the way to a sink

With `--sink`, packets that left their servers just over a second apart can arrive within a second. The lab
therefore sends 100 probes a second through each server, from 192.0.2.253 to 192.0.2.254, which must be in no group.
The bound is how much longer than the quickest probe 99.9% of them took at most. The windows of the upper bounds are
shortened by it, and the report states it; the proof lengthens them by it instead. If it passes 10 ms, the run is invalid.
