# The safe share

## The problem

"At most cap ÷ N without a lease" reads like a rate that a cut-off server may always use. It cannot be. The owner cannot tell
that server from a dead one. If it hands the share on, one such server of 96 adds 1.04% to the total, which breaks strict mode.
If it keeps the share back, one dead server of four holds the group at 75%, which breaks the 90% promise.

So the even share needs proof that nobody is above it. Vouches and pledges give that: K + 1 vouches to pass the even share, N − K
pledges to use it without a lease, and no server gives both at once. [docs/leases.md](../docs/developers/leases.md) has the ladder. This page
is about gathering the pledges. The rig and the machine are those of [leases.md](leases.md).

## Who polls whom

| option | messages a second at 1,000 servers | |
| --- | --- | --- |
| every server polls every other each 50 ms | 40 million, by arithmetic | not built |
| every server asks K + 1 = 51 collectors until it has a proof | 4 million during the search, by arithmetic | not built |
| three collectors at a time, from one shared list | under 300 for each server, in the rig | shipped |

The list has at least K + 3 servers, so some are alive whenever a proof is possible. The three of one window lie far apart in the
roster, because a rack fails together. A collector answers "not yet" at once, which tells a slow collector from a dead one, and answers
again the moment it has enough. A region where no proof is possible keeps at most those K + 3 polling.

One case is given up: a server that reaches N − K others, but no candidate that does, stays alone.

## A wrong guess

With K servers dead every other pledge is needed, so it seemed that a few lost packets in a row would end the proof. The first
collector (091e65f) polled stragglers twice as often. In the rig, for ten minutes with 5% loss each way and a 50 ms round trip:

| | time alone | messages a second for each server |
| --- | --- | --- |
| 24 servers, K = 0, with the extra polls | 0 | 352 |
| without | 0 | 301 |
| 96 servers, five dead, with | 0 | 381 |
| without | 0 | 457 |

They gained nothing, because a server whose proof runs low wakes two more collectors anyway. They went in ee653ea.

## Configuration versions

A pledge counts only for a server that has the pledger's configuration, which is how a cap cut reaches headless servers. Dropping
a pledge whose version has not arrived would starve a server that follows a stream of changes one step behind. `VersionGate` keeps
the oldest such offer until its version arrives. The rule that a lease needs a recent configuration has the same shape, and uses the
same class.

## The next limit

A collector handles four messages for each server every 50 ms. With 1,000 real servers, 50 of them dead, and the majority
killed, at a load average of 15 (before ee653ea), the busiest collector took 48% of a core. All 950 went from grace to headless,
and none was ever alone.

The same run at a load average of 87 (850652e) gave no collector more than 9% of a core. Proofs came late, servers went on to wake more
collectors, and they fell to the alone rate four times each on average. That is safe, but a collector needs its
half core. Carrying the request for a proof in the pledge, and the proof in the next poll, would halve the cost. It has not been built.

## A dip that was no lapse

On real processes, headless servers with mixed packet sizes fell to 89% of the even share in their worst second. A brief lapse
of the proof, as when a server changes collector, was the suspect, because a lapse costs a server its savings. It was not the
cause. In `tests/promises --scripted --servers 24 --seed 2` at 89cb5e5, the logs show 95 headless spells, and each ended only
with a new lease. The worst second of that run held 90.6%. What is missing is lost in the meter, to packets that are large
beside the share.

## Thin even shares

On 96 servers a 10 Mbps cap is 13 kB/s each. At f351fb6 three things were lost there:

| loss | cause | change |
| --- | --- | --- |
| every 9,000-byte packet | Its debt of 691 ms had to end within a pledge of 400 ms | Pledges of up to 900 ms, on request |
| holes in later seconds | The burst allowance was eight packets, or nearly a second, and the guard repeats a burst's hole each second | At most 40 ms |
| packets between two groups | Two paces that shallow seldom meet | Only one of the two caps paces them |

Savings cannot stand in for the longer pledge. The second that follows the packet counts too, and a successor may own most of it.

**Long pledges broke the floor at first.** Vouches return only as pledges end, about 0.9 s after a cut heals. In the moments before, every server bought one more jumbo packet on
its interim slice, and the owner waited 691 ms for those debts. With 0.1 and 20 ms each way, two simulated runs each, the poorest scored second held 76 to 84% of the cap.
Debts are now kept to 100 ms until 400 ms after a pledge ends. With 50 or 150 ms, the same runs held 94 to 99%.

Only one random schedule in a thousand has 96 servers. Playing 401 of those alone (`8000999`, `8001999` and so on) found three more faults:

| seed | fault | change |
| --- | --- | --- |
| 8112999 | With K = 0 and 1% loss, nearly every poll loses a pledge, so the proof was 50 ms shorter than planned: 1 packet in 4 s | The request allows for a lost poll |
| 8030999 | Servers that had no proof asked for long pledges too, and delayed the vouches for nothing: 66% of the cap | Only a headless server asks |
| 8245999 | An unvouched server ran eight packets ahead of its even share, which tied up its 16% slice for 490 ms: 80% | The same 40 ms as when headless |

Two of the 401 still fail the headless floor, against seven before. Each passed one jumbo packet in about 1.6 s. The check wants two, because its reference bucket starts with two
packets, which is more than cap ÷ N allows in a second. The check was left as it is.

**What no policer can give.** The [second checker](../docs/developers/checking.md) asks for 90% less one packet in every sliding second. When a second is full, the next packet may leave only
after an old one has surely left the window, so for a millisecond or two the window lacks both. With packets over a tenth of the share, that is under the bar. Gaps in Poisson
arrivals that outlast the longest hold cost another packet. On 96 real servers (seed 2, three outages in 40 s, load average 43), its emptiest seconds were these. "Before" is from a longer run at 11085f8.

| traffic | of cap ÷ N, with one packet allowed for |
| --- | --- |
| 1,400 bytes, evenly, with 200 bytes at random | over 90%; 76.8% before |
| 1,250 and 1,400 bytes | 89.9% |
| 1,400 bytes at random | 86.0%; 75.3% before |
| two full caps that share packets | 76.8%; 67.8% before |

**Seed 3378 was a false alarm.** Its server's only train came during the grace, when nothing is owed, and the check spread what it owed evenly over the spell. It now owes no
more than cap ÷ N would have passed from the grace's end, which changes nothing for steady traffic.

## Poor seconds

The second checker found seconds of 83 to 88% on 24 servers. We first blamed lulls. One headless policer, fed the same traffic for 3,000 s on each of three seeds, showed two other causes.
The table counts seconds in which some window holds under 90% less one packet, among about 2,900 with steady demand (800 in the last row). `ThinShare` in `tests/datapath` plays the first two rows.

| traffic | before | after | cause |
| --- | --- | --- | --- |
| 9,000, 1,500 and 64 bytes, on 24 servers | 24, 17, 31 | 0, 1, 3 | A jumbo packet waited for the guard with shorter ones behind it, and the second lacked it and the old one that made its room. It is now dropped in that case. Jumbo packets' part of the bytes stayed at 18 to 19% |
| two full caps that share packets, on 24 servers | 24, 33, 37 | 6, 8, 9 | The measured demand dipped under the share, which ended the pacing, and the burst left a hole in each later second. An overload is now remembered for 2 s |
| 1,400 bytes at random, on 96 servers | 58, 43, 48 | 34, 20, 36 | The same. The rest are lulls |

| tried and not kept | result |
| --- | --- |
| Drop the waiting packet whenever any shorter one fits | 1,400 and 200 bytes on 96 servers: 230 poor seconds fell to about 50, but the queue ran dry, and seconds that are 11 ms longer began to miss too |
| Let a packet pass those that wait for another cap | 8 or 9 poor seconds against 5 to 12, and poorer ones |
| Catch up by 100 ms, not 20 | over 1,000 poor seconds |

**The bench's 68% cannot be mended.** It is 9,000-byte packets on 96 servers, where a second has room for one. Each must leave between 1.001 and 1.011 s after the last, so it must have arrived in the 300 ms before.
At 4.3 random arrivals a second, one such span in four has none. That second is empty, and one packet is 68% of the share. Only a longer hold would help.

**Holds of 302 ms** were 280 ms after a stall of 22 ms, in which the packet lay in the socket. A stall that a late timer shows now comes off the hold, up to 50 ms.
