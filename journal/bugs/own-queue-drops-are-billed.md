# What a server's own transmit queue drops is billed

**How it shows.** An independent tester sent 8 Mbps into a server whose link was shaped to 4: 10.8 MB arrived, 16.1 MB were billed, and `explain` said that nothing was dropped.
A filter at the device's egress hook does the same, and so does a link without carrier whose gateway has a permanent neighbour entry. 0.2.0 did too.

**Cause.** Usage counts what the kernel has taken, and Linux reports a queue's drop of a UDP datagram as success.

**What a sender can learn.** By Linux 6.1's source:

| loss | what the sender is told | where |
| --- | --- | --- |
| A queue refuses a newcomer, an egress hook drops it, or a device without a queue does | `ENOBUFS`, but only with `IP_RECVERR` | `udp_send_skb` |
| A queue drops a packet that it holds | Nothing. Even `NET_XMIT_CN` becomes success | `fq_codel_enqueue`, `net_xmit_errno` |
| The link has no carrier | Nothing: its queue is `noop`, which answers `NET_XMIT_CN` | `noop_enqueue` |
| `tbf` cuts up a message and takes only part | Success | `tbf_segment` |

**Fix.** The outlets set `IP_RECVERR`, and what is refused is `not_sent`. A server whose device refuses everything for a second is not ready. The option has three side effects:

- An ICMP error fails the socket's next send, before any of it is built (`sock_alloc_send_pskb`). Such a send is tried up to four times.
- `sendmmsg` hides the error of any message but the first, which is then sent again to learn it. Some kernels may call a segmented message dropped when part has left (later ones guard against that in `__dev_queue_xmit`). So such a message is always first in its call, and is never repeated after `ENOBUFS`.
- Errors share a queue with the stamps of [the watch on the next hop](no-route-stays-ready.md), which now tells them apart.

In the tester's run, 10.803 MB arrived and 10.822 MB were billed; the rest is `tbf`'s partial drops, or went when the run changed the queue. With the egress filter the bill is exact.

**Tests.** `test_what_a_servers_own_queue_refuses_*`, `test_a_server_whose_device_refuses_*`, `TimelySenderTest.AnIcmpError*`, `TimelySenderTest.ARunThatADevice*` and `DataSocket.AnIcmpError*`.

**Review.** An independent tester filled a link with one next hop's traffic. The other's few packets were all refused for a second, and the server turned unready. A device's refusal now counts only while no next hop's datagrams are taken: `test_a_server_stays_ready_while_*`. So a filter that refuses one of two busy next hops leaves the server ready, though it bills nothing for it.

**Cost.** More system calls where sizes are mixed. Sending batches of 64 over loopback on a busy machine, three times each in turn, a datagram of mixed sizes took 2.2 to 2.6 µs before and 2.4 to 2.6 µs after. With equal sizes it took 0.71 to 0.78 µs and 0.62 to 0.69 µs.

**Later.** The last three rows of the table, and the bridge below, are now covered by [tracing](../kernel-queues.md), which answers the objection to stamps at the end of this page. On [a link without stamps](../kernel-queues.md#links-without-stamps), a drop that comes with no delay stays open: `test_known_issue_a_link_without_*`. With `ignore_routes_with_linkdown`, the tester's run without carrier was billed exactly.

An independent tester found a fourth: through a Linux bridge whose port had a full queue, 100 MB were billed and 29.8 MB arrived. From the port itself, or a macvlan, the bill was exact.

| not chosen | because |
| --- | --- |
| A packet socket with `PACKET_QDISC_BYPASS` | It needs `CAP_NET_RAW`, would do the routing and ARP itself, and would go round the operator's shaper and firewall |
| A stamp from the driver for each message (`SOF_TIMESTAMPING_TX_SOFTWARE`) | A loss shows only as a stamp that never comes, as it also does when a driver gives none. The bill would be too low with no gap |
| The queue's own counters | They do not say whose bytes were dropped, and usage is never estimated |

**A queue that others overtake, on a link without timestamps,** passed 131% of a cap. The socket's memory was put down to the newest datagrams, which were another customer's. Three earlier layouts had shown nothing, as all their datagrams were one group's.
From Linux 6.13 a sender can number each stamp, so the server now knows which datagrams have left, even if the stamp shows an encrypted packet or none: `test_a_class_that_others_overtake_passes_no_cap_behind_*`. The firewall stood in for encryption.
Such a link still counts as one without stamps for bills. By reading, a tunnel gives none for a datagram that it cuts into fragments, which would then go unbilled.
A tester (a model) found that the first version took such a datagram for lost, with no gap, if the link had also had readable stamps. It is now billed: `test_bills_what_leaves_encrypted_*`.
On older kernels, and where no driver stamps at all, it still gave 131 to 134%. The server now reads the kinds of all queues in its namespace. If one may reorder a flow, a datagram counts as waiting until its socket holds too little for it.
That went from 132.4% to at most 101% in `test_a_class_that_others_overtake_passes_no_cap_where_no_driver_stamps`. To refuse such links would have stopped all their traffic, also while no queue is long. To assume no order on any link would have cost every encrypted tunnel the same.
The cost is a socket that is never empty, and so looks stalled. This much of a cap of 10 Mbps passed on such a link, behind other traffic's standing queue, in one run of 4 s each:

| offered | from one tunnel, before | after | from 64, before | after |
| --- | --- | --- | --- | --- |
| half of the cap | 99.9% of that | 87.6% | 99.9% | 100% |
| twice the cap | 94.4% | 69.1% | 95.3% | 94.0% |

**A queue's counter now marks the bill.** It cannot say whose bytes were lost, but it shows that some may have been. A thread reads the root queue of each route's device twice a second (`daemon/relay/drop_watch`), as that question waits for a lock in the kernel.
A drop there starts full tracing, and is a gap if the server has just billed datagrams without a stamp, and had none refused (`test_drops_that_come_with_no_delay_*`). So other programs' drops on that device cost a second's gap, and the CPU of tracing while they last.
It now follows a drop upwards too, from a port to its bridge or bond, and from a card to its VLANs and macvlans: `test_prompt_drops_in_a_bridges_port_without_stamps_are_a_gap`. It lists the devices only after some queue has dropped.
**Open** for drops that no queue in the namespace counts, as by a filter on a port. The counters of filters are shared with incoming traffic, and would keep a sound server tracing and in doubt.
