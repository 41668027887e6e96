# What a server's own transmit queue drops is billed

**How it shows.** An independent tester sent 8 Mbps into a server whose link was shaped to 4: 10.8 MB arrived, 16.1 MB were billed, and `explain` said that nothing was dropped.
A filter at the device's egress hook does the same, and so does a link without carrier whose gateway has a permanent neighbour entry. 0.2.0 did too.

**Cause.** Usage counts what the kernel has taken, and Linux reports a queue's drop of a UDP datagram as success.

**Open.** `test_known_issue_what_a_servers_own_queue_drops_is_billed`. The manual says that such loss is billed.

**Tried.** `IP_RECVERR` on a plain UDP socket, with 2,000 datagrams at twice a shaper's rate. It was not built into the server:

| case | reported as sent | arrived |
| --- | --- | --- |
| a queue that refuses newcomers (`tbf`) | 1,219 | 1,219 |
| a queue that drops from its head (`pfifo_head_drop` under `tbf`) | 2,000 | 1,161 |
| a sound datagram after an ICMP error for another | it fails | no |

- So it mends only one kind of queue. `fq_codel`, a common default, also drops from its head; the kernel at hand lacked it.
- Any ICMP error would cost sound traffic unless the send is repeated, and `sendmmsg` hides the error of every message but the first. By a reading of Linux, a message that failed in a device may have been cut into segments and partly sent, so repeating it could pass a cap.
- Exact answers would need one datagram for each system call, which gives up batching and segmentation offload.
