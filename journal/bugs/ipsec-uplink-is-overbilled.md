# Uploads that the router encrypted by a policy were billed their ESP headers

**Found by** the tester of routers (a model), on Debian's Linux 6.12 in an emulator.

**How it showed.** 124,600 bytes were billed as 130,296, with no gap.

**Cause.** Only a tunnel's device kept the inner length, and an IPsec policy has none.

**Fix.** The entry keeps each packet's length. ESP or UDP that leaves longer, and from the router's own address, counts as wrapped. That scene's bill is now exact.

**Test.** `Tunnels.test_bills_the_inner_length_of_what_is_wrapped_without_a_device`, in which NAT and a program stand in for IPsec.

**Cost.** One more comparison at the exit.

**What is left.** Packets that are cut only after their encryption have [a fix of their own](ipsec-fragments-are-overbilled.md). Fragments that come in are still billed as they leave, since the firewall may have put them together, which makes a packet longer too: `test_known_issue_bills_the_inner_length_of_fragments_*`, on a kernel with IPsec. By reading, so are packets whose encryption is offloaded together with their cutting. The last segment of an offloaded packet can be off by ESP's padding.

**Since 0.6.0.** An upload is now billed [at its port](../ports.md), before it is wrapped: the row `ipsec_to_peer` in `test_attach_layouts.py`. One that comes in as fragments pays as it leaves, so its headers are still billed.

That time is now a gap: the hook that collects a member's debt finds ESP or an IPv6 routing header from the router's own address. The expected failure above requires the gap, and was run on Debian's 6.12 in an emulator. The routing header was not run.
The stamp has no room for the inner length. ESP in UDP from port 4500, and the fragments of either, are a gap too: `Verdicts.AnUploadThatPaysOnlyAsItLeavesInEspOverUdp*`. That runs the programs on made-up packets, as the tests' kernel has no ESP. Another port still has no gap. By reading, a member's own ESP behind NAT marks a sound bill if it pays on the way out.
At first a blocked member's fragments marked the bills too, though none was billed. The rows `ipsec_to_peer` and `srv6_to_peer` showed that, and the first was run again after the fix.
