# What a server must prove during an outage

[The manual](../docs/outages.md) says what flows without a majority of allocators. These are the proofs behind it. N is the number of servers in the roster, and K is `tolerated_dead`.

## Servers that restart

A restarted server loads its table from any replica that runs. If none answers for 300 ms, it copies the table of a peer in its region file, so list at least a few there.
It takes its even share from 1.3 s after its start.

It pledges only once it can show that its table and roster are no older than its last process's. Otherwise a cap cut that K + 1 servers had applied could be forgotten, and the
fleet would take even shares of the old cap. Any one of these shows that:

| proof | needs | covers |
| --- | --- | --- |
| An [attestation](#traffic-without-a-cap) | one replica that has passed its restart gate, and most witnesses | any number of restarts, before or during the outage |
| The word of a replica that has restarted alone, and [its own record of versions](bugs/one-started-allocator-frees-no-pledge.md) | most witnesses; its own disk or that replica's not old | any number of restarts and reboots |
| N − K pledges from others | no replica and no disk | up to K restarts or wipes at a time |
| Its outage record, and a peer's word that the same outage still lasts | no replica; one peer that has held an even share and still has its table | any number of restarts during the outage, but no reboot |

A server writes `outage.record` in its data directory when it first takes the even share, and clears it with its next lease. It is believed only if [the machine's memory agrees](bugs/cut-undone-by-outage-record.md), so a disk that is empty, old or full proves nothing.

## Traffic without a cap

An address that a server knows nothing of may have joined a group since it last heard, and a shadow or unlimited group may have a cap in force by now. So without a lease, its grace or an even share, such
packets pass only for 1 s from a proof that the server lacks no saved change. While there is an owner, any replica that reaches it gives that proof. Otherwise a replica *attests*:

1. A saved change is on every replica, or known to half of the [witnesses](../docs/developers/storage.md). The replica polls them every 150 ms, and needs as many as [its restart gate](../docs/developers/storage.md#when-an-allocator-starts) would.
2. It names its version, and the newest change that its log or any witness knows of beyond that.
3. A server that has both may rely on it, as of the poll.

There is no proof if the replica has restarted alone, or if it holds a change that was in flight when another replica led and died.

Such a server is ready if no server in that replica's reach has a lease or an even share, as routers then have nowhere better to send the traffic.
