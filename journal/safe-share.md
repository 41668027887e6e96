# The safe share

## The problem

"At most cap ÷ N without a lease" reads like a rate that a cut-off server may always use. It cannot be. The owner cannot tell
that server from a dead one. If it hands the share on, one such server of 96 adds 1.04% to the total, which breaks strict mode.
If it keeps the share back, one dead server of four holds the group at 75%, which breaks the 90% promise.

So the even share needs proof that nobody is above it. Vouches and pledges give that: K + 1 vouches to pass the even share, N − K
pledges to use it without a lease, and no server gives both at once. [docs/leases.md](../docs/leases.md) has the ladder. This page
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
