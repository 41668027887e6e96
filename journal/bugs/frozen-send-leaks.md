# A pause inside the send call released a whole batch

**How it showed.** A server was frozen inside `sendmmsg()` and woke when another had the whole cap. Up to 64 packets for each thread left late: 111.5% of 10 Mbps.

**Cause.** No deadline can stop a call that has begun, and a call's size had nothing to do with the caps.

**Fix.** One call carries at most 0.75% of a second of each cap, divided by the region's servers and by the server's threads, and at least one packet. So even if every thread freezes at once, the late bytes fit between the ledger's 100.2% and the promised 101%.

**Tests.** `node_test OneCall.*`, and `cluster_test FrozenSend.*` on real processes.

**Cost.** The daemon looks up each packet that it sends once more, and a small cap's packets leave in small calls: 3 full packets at 10 Mbps on 2 servers, and 1 on 96. At 10 Gbps on 96 servers with one thread a call still takes 64.

**One frozen thread.** A call carries at least one packet, and below 1.5 Mbps one of 1,500 bytes was enough to pass 101%. The reviewer who listed the known bugs (a model) found that by reading.
A cap under 2 Mbps now keeps back what its slack lacks of such a packet, in `shared_bits()`. That needs no message and has no time limit. It costs 0.6% of 1 Mbps, and nothing from 2 Mbps up.
`OneCall.OfOneFullPacket*` checks the sum. No real thread was frozen under so small a cap.

**What remains.** Several threads that freeze inside their calls and wake within one second, or a longer packet: it takes six of 1,500 bytes at 10 Mbps, two at 2 Mbps, or one of 9,000 bytes under 12 Mbps. `OneCall.KnownIssue*` bounds it.
No room can be kept for those. Fourteen packets of 8,500 bytes are 95% of 1 Mbps, and a late one makes 102%, but thirteen are under the floor. A packet for each thread of every silent server breaks the floor after a zone is lost.

**Review.** Another model looked for a way to call such a packet back. A thread that freezes before the kernel is entered already sends nothing, as `net/timely_sender` spoils its call. Inside the kernel, only a program on the device could drop it, which takes privileges that a relay lacks.
And no reserve will do: each thread must be able to send one packet, a frozen one looks dead, and the dead leave only 11% to spare. Ten packets of 1,500 bytes are more than that of 1 Mbps.

**Review.** The bound was read again, and the first reproduction passes. Nothing new was found.
