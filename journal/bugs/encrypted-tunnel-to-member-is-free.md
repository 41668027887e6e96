# An encrypted tunnel's device took packets past the caps

**Since [ports](../port-devices.md):** Such a device can be a port. If it is none, a member beyond it makes a gap and `status` names it, unless it has a default route. A member pays at the port for the outer packets. The rest of this page is about release 0.5.0.

**Found by** the tester of routers (a model), on Debian's Linux 6.12 in an emulator.

**How it showed.** A member had a WireGuard tunnel to the router. All packets passed its cap and its block both ways, even with the server dead. The bill was 0, with no gap. An `xfrm` device did the same for downloads.

**Cause.** By reading, such a device erases the fields that carry a note, and the packet's incoming device. What comes out has no outer source, and what goes in then looks like the router's own.

**In part.** A forwarded packet whose inner address on the far side is a member now makes the second a gap, and `status` names the server. There is still no gap if only the outer address is a member. End such tunnels on another machine, or in another namespace behind an attached veth.

**Test.** `test_known_issue_blocks_what_an_encrypted_tunnels_device_*` requires the gap. It is skipped on a kernel without IPsec.

**Cost.** One more look-up for each packet of a device without Ethernet headers. A member beyond a tunnel on the uplink makes such gaps too, in sound bills: `test_known_issue_a_member_beyond_an_encrypted_uplink_*`. At an `xfrm` device only packets to that member do so, and 90 from it made none. Before, it took a packet from one of this router's own members. The gap stays, as a wrong bill without one is worse.

**What was not built.** The inner address could pay at the tunnel's device. But nothing there tells whether the outer packet crosses an attached device, so a member behind another router would pay twice.

For the same reason the gap is not narrowed. A customer's tunnel and an uplink's can both carry packets to either side of the router. Any UDP or ESP of the router's own at an attached device could be the outer packet, and DNS would pass for it. The daemon would have to read each kind of tunnel's far ends, and their routes.
