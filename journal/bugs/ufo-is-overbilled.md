# A datagram that a guest left to be fragmented was billed too many headers

**Found by** the tester of routers (a model).

**How it showed.** A virtual machine with UDP fragmentation offload, as before Linux 4.14, was billed a UDP header for each fragment: 0.4% too much, with no gap. In IPv6, fragment headers made up for all but one of those.

**Cause.** A program cannot see the kind of an offloaded packet, and took it for one that is cut into whole datagrams.

**Fix.** At an outgoing hook, `wire_len` is the kernel's own count of the pieces, which goes by the true kind. If it fits fragments and not datagrams, the packet is billed as fragments. The relay and the library take no such packets.

**Tests.** `Bills.test_bills_a_datagram_that_a_guest_leaves_*` compares the bill with what arrives, for both kinds and families. It had 109,172 bytes for 109,028.

**Cost.** None was measured. The entry has no such count, so the source's cap still pays for datagrams. By reading, kernels that count a UDP header for each fragment, as those from before October 2024 do, still bill it.

**What failed.** At first a fit with fragments was enough. But without an Ethernet header, six IPv6 datagrams are as long as seven fragments: `test_takes_no_six_datagrams_*`. The flag DF and the segments' size only hint at the kind, and the customer chooses both.
