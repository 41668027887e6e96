# Packets out of a tunnel skipped their cap, if filters had erased both notes

**Found by** the known issues of 0.4.0.

**How it showed.** With a filter that accepted the tunnel's packets and one that set their priority, twice the cap passed, unbilled.

**Cause.** No other field survives local delivery, but for the operator's mark.

**Fix.** At a device with other filters, the entry also keeps the source under a hash of the inner packet's headers. The tunnel's device looks that up if both notes are gone.

**Test.** `Wrapped.test_caps_what_comes_out_of_a_tunnel_after_its_priority_was_set_too`.

**Cost.** There, each UDP or tunnel packet for the machine takes 49 more reads. The time was not measured.

**In a reload.** The tester of the fixes for routers (a model) got 149 to 1,964 datagrams past a block in three reloads. The entry gets its new program first, and the tunnel's old one looked in the old table. A successor now tells the old programs of itself. A tunnel that has ever needed that table then forwards nothing that it cannot find there, until it has its new program. For that moment, it also stops what has come by other devices. `Wrapped.test_such_a_tunnel_stays_blocked_in_a_reload` let 13 and 32 packets through before.

**Open.** It cannot help a tunnel whose inner header is not in the first fragment's first 96 bytes: `test_known_issue_caps_a_tunnel_that_hides_its_inner_header_*`. By reading, the same holds for an encrypted one. For IPsec, `bpf_skb_get_xfrm_state()` would tell the outer source. That was not built, as this kernel has no IPsec to try it on. Also by reading, a packet that soon returns by another tunnel with the same headers matches its own hash, and pays again.

If the tunnel comes in again at an attached device, as an IPsec policy's does, the rule alone is enough. All of 8,054 packets of an outer member then passed at twice the cap, unbilled, on Debian's Linux 6.12 in an emulator: `test_caps_and_bills_the_outer_address_*`. That has gone with [ports](../ports.md).

**What failed.** With one place for each hash, a packet in some thousands overtook the others in one run of two. By reading, a false inner header had taken its place, so there are now four. A tunnel's configured far end would be simpler, but VXLAN takes packets from any sender.
