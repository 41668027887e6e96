# What a server's own transmit queue drops is billed

**How it shows.** An independent tester sent 8 Mbps into a server whose link was shaped to 4: 10.8 MB arrived, 16.1 MB were billed, and `explain` said that nothing was dropped.
A filter at the device's egress hook does the same, and so does a link without carrier whose gateway has a permanent neighbour entry. 0.2.0 did too.

**Cause.** Usage counts what the kernel has taken, and Linux reports a queue's drop of a UDP datagram as success.

**Open.** `test_known_issue_what_a_servers_own_queue_drops_is_billed`. The manual says that such loss is billed.

**Considered, and not built.** With `IP_RECVERR` such a send fails, but by a reading of how Linux sends, that trades a wrong bill for worse:

- `sendmmsg` hides the error of any message but the first, and with that option an ICMP error fails the next send too. A message that failed for an ICMP error must be repeated, or anybody could drop sound traffic.
  One that failed in a device may have been cut into segments and partly sent, so to repeat it would send packets twice, past the cap.
- Exact answers need one datagram for each system call, which gives up batching and segmentation offload.
- A shaper that drops part of a message, or any packet from its head, still reports success.
