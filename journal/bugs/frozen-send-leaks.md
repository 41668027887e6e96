# A pause inside the send call released a whole batch

**How it showed.** A server was frozen inside `sendmmsg()` and woke when another had the whole cap. Up to 64 packets for each thread left late: 111.5% of 10 Mbps.

**Cause.** No deadline can stop a call that has begun, and a call's size had nothing to do with the caps.

**Fix.** One call carries at most 0.75% of a second of each cap, divided by the region's servers and by the server's threads, and at least one packet. So even if every thread freezes at once, the late bytes fit between the ledger's 100.2% and the promised 101%.

**Tests.** `node_test OneCall.*`, and `cluster_test FrozenSend.*` on real processes.

**Cost.** The daemon looks up each packet that it sends once more, and a small cap's packets leave in small calls: 3 full packets at 10 Mbps on 2 servers, and 1 on 96. At 10 Gbps on 96 servers with one thread a call still takes 64.

**What remains.** One packet for each frozen thread, where that is more than its part: 1,500 bytes are 0.12% of 10 Mbps, so it takes seven threads that freeze inside their calls and wake within one second to pass 101% there. Below 1.5 Mbps one is enough.
To close that, the owner would have to keep a packet a second back for each thread of every silent server, for as long as it is silent. On small caps that breaks the floor after a zone is lost.

**Review.** The bound was read again, and the first reproduction passes. Nothing new was found.
