# A flowtable took packets past an attached bridge or VLAN

**Since [ports](../port-devices.md):** The lower devices charge these packets themselves, and the open cases below are refused. The rest of this page is about release 0.5.0.

**Found by** the tester of routers (a model), on Debian's Linux 6.12 in an emulator.

**How it showed.** With a software flowtable on the cards below an attached bridge, 714 of 714 packets passed each way at twice the cap. An open flow passed a block, and a dead server. The bill was 0, with no gap. An attached VLAN's uploads did the same.

**Cause.** A flowtable takes a packet at the lowest device, and sends it straight to a bridge's port. So it meets neither hook of the attached device.

**Fix.** The daemon lists the flowtables. While there is one, and a device below an attached one, all of their devices get an incoming program. A frame on its way up gets a note with its source before NAT, and pays at the exit if it has missed the entry. Any other gets a mark that its first exit removes. A port that still finds the mark sends the frame through the attached device. Without a daemon, marks alone stop both ways.

**Not taken.** A gap for as long as a flowtable exists keeps no cap. Taking every download without a note for a stray would loop, as an attached VLAN gives none.

**Test.** `Flowtables.*` in `tests/network/test_attach_modules.py`, which skip on the tests' kernel and were run in the emulator. `Shortcuts.*` in `tests/daemon`. A first form of the former offloaded no uploads: Linux finds the way down only if it already knows the sender's link address.

**Cost.** Nothing but a flag's reading without a flowtable. With one, each packet runs one more program, and a download passes the bridge after all. That was not timed. The second in which the first one appears is a gap, as the daemon needs some milliseconds to see it.

**What the first fix missed.** The tester of routers (a model) found four holes in it:

| how it showed | cause | fix |
| --- | --- | --- |
| A member passed its block by sending to another link address | A flowtable ignores that, but only frames for the router got a note | All frames get one. Without a daemon, theirs is a mark that lets a bridge pass them on |
| A download passed after the bridge's link address had changed | The flow keeps the old sender, and the port took it for a bridged frame | Marks carry the hop limit, and the port goes by that too |
| Open flows passed after their port had left the flowtable | Linux keeps them, but the daemon stopped watching | It watches while any flowtable remains |
| A sender on an uplink's VLAN paid here too, if that lay on the bridge's port | Its frames counted as on their way to the bridge | Such a VLAN is left out |

`Flowtables.test_also_frames_*`, the three tests after it, and `Shortcuts.*` cover them. Frames that the bridge only passes on now get a note too, which was not timed.

Watching earlier at first cost the gap for a port that joins a flowtable later, as the tester of those fixes (a model) found: 30,000 bytes were missing. The gap again goes by the first device below an attached one. That has no test. The same tester found that a download from a PPPoE uplink still passes after the bridge's address has changed, since a wrapped frame's mark has no hop limit. That is open, and has no test either.

**Open.** The daemon follows one tag, and does not read a bridge's own table of VLANs. So a flowtable still takes packets past:

- an attached VLAN device above a bridge with `vlan_filtering`, from an untagged port: `test_known_issue_or_a_vlan_whose_tag_a_bridge_adds`;
- by reading, such a bridge itself, towards an untagged port, if it has VLAN devices. Sent through the bridge, the frame might land in the wrong VLAN;
- by reading, an attached VLAN inside another.
