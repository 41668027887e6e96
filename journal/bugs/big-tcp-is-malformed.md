# BIG TCP inside a tunnel was dropped as malformed

**How it showed.** A review raised `gso_max_size` to 185,000 on a customer's tunnel and on every veth up to the servers, on Linux 7.3. `iperf3` fell from about 1,200 Mbps to 41 over IPv4 and 31 over IPv6, and the servers counted malformed packets. Raising it on the tunnel alone lost nothing.

**Cause.** Such a kernel hands a UDP socket more than 64 KB at once, with 0 in the inner IP header's length. The buffers were too short, and the parser refused the length.

**Fix.** A server reads up to 512 KB, Linux's limit. TCP of over 65,535 bytes with a length of 0 has the length of its datagram, and is cut into segments like any offloaded packet. The same run now carries 1,436 and 1,342 Mbps, with no packet malformed.

**Tests.** `Unfinished.BigTcp*` and `DatagramBatch.ReadsDatagramsOfOver64*`. None uses a real tunnel, as that takes a very new kernel.

**Cost.** Up to 370 MB of address space for each thread, which only such packets touch.

**Later.** Such a packet with IPv6 extension headers was still malformed. It is now cut too, and its segments lose the jumbo option: `Unfinished.BigTcpKeepsItsExtensionHeaders*`, on packets that the test builds.
