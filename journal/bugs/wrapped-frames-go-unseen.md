# A router does not see IP in some frames

**Found by** the reviewer who listed the known bugs of 0.4.0 (a model), in the manual.

**How it showed.** A blocked member's packets crossed a bridge inside an Ethernet pseudowire over MPLS, and inside multilink PPP. By reading, so do those that PPP compresses or encrypts, and those that another XDP program or the card forwards.

**Cause.** The parser takes such frames for traffic other than IP, which is free. The last two kinds never come to a hook.

**Fix.** If no IP header follows the labels, the parser looks for an Ethernet frame, with or without a control word. Its EtherType and the IP version must agree.

**Tests.** `Wrapped.test_polices_ip_inside_an_ethernet_pseudowire`, which had 201% of the cap.

**Cost.** A pseudowire's addresses may be its own, so a stranger there who has a member's address counts as that member. That already held for a VLAN, and for IP under a label.

**PPPoE inside it.** The tester of routers (a model) got 200 of 200 such frames past a block. The parser now follows that header there too: `Wrapped.test_and_inside_a_pppoe_session_there`.

**The rest.** Without a control word, a frame for a link address that begins with 4 or 6 looks like IP. If the Ethernet reading simply came first, a sender could hide plain IP behind a false header. So the parser takes the reading whose stated length fits the frame, and drops the frame as malformed if both do. It also drops a pseudowire's frame with three tags, and what PPP has compressed, encrypted, split or bridged, as those show no address. That stops sound traffic of those kinds at a port, where the other choice was to pass it free. A gap would have let any sender mark all bills. Name the PPP device instead. The tests are `Verdicts.APseudowiresFramePaysThoughItsLinkAddressBeginsLikeIp` and `Verdicts.AFrameThatHidesItsAddressesIsDropped`.

**Still open.** What another XDP program or the card forwards comes to no hook.
