# changes-need-tcp: servers that heard of a change could not fetch it

**Found by** an earlier tester (a model), as a part of [the wait for a doubted table](catch-up-replays-lifted-cap.md).

**How it showed.** A firewall dropped TCP to the servers' control ports, or a link dropped packets of over 1,280 bytes. Heartbeats still passed, so the next change ended every lease, and bound no server.

**Cause.** Leases go by datagram, and the feed had only TCP.

**Fix.** While a connection has not come about for 300 ms, or its peer has ceased to acknowledge, the transport also sends the feed's messages as datagrams. An answer does so too if its request did.
From level 2, `net/parcels` cuts a long one into parts, eight for each round trip. The feed already took repeats, so no rule of leases or tables has changed. `status` names nodes that are heard and take no connection.

**Tests.** `WithoutTcp.*`, `ParcelsTest.*`, and the two tests of TCP in `tests/network/test_control_paths.py`, which failed before.

**Cost.** While TCP is only slow to recover, one message at a time may come twice. Usage records and the allocators' log still need TCP.

**Not built.** Sending by datagram after unanswered requests: each healed partition would then load its tables the slow way.

**Review.** The tester of this fix (a model) let servers fall behind a narrow link, where they stayed for good. They asked so seldom that each request met a new connection, which had yet to stall.
A young connection that times out is now remembered for 10 s: `TransportTest.AStreamThatHasStalled*`. The tester's servers were then back in 1.5 s, in six rounds of six.
`status` did not name a server whose own connections fail, though its usage waits. An allocator now names one that it hears, and has asked twice or more for its usage in vain: after 4 s if that server has no connection to it, and otherwise after 30 s (`test_status_names_a_server_*`).

**What is left.** A link that is too slow for a change in either way. The server then has no lease, and after a slow start no even share: `DoubtedTable.KnownIssue*` and `UndoneRaise.KnownIssue*`.
It has been told that its table is old, and both ways of going by that table all the same passed a cap.
