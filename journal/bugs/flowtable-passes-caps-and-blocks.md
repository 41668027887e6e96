# A flowtable took packets past an attached bridge or VLAN

**Found by** the tester of routers (a model), on Debian's Linux 6.12 in an emulator.

**How it showed.** With a software flowtable on the cards below an attached bridge, 714 of 714 packets passed each way at twice the cap. An open flow passed a block, and a dead server. The bill was 0, with no gap. An attached VLAN's uploads did the same.

**Cause.** A flowtable takes a packet at the lowest device, and sends it straight to a bridge's port. So it meets neither hook of the attached device.

**Fix.** The daemon lists the flowtables. While one has a device below an attached one, all of their devices get an incoming program. A frame on its way up gets a note with its source before NAT, and pays at the exit if it has missed the entry. Any other gets a mark that its first exit removes. A port that still finds the mark sends the frame through the attached device. Without a daemon, marks alone stop both ways.

**Not taken.** A gap for as long as a flowtable exists keeps no cap. Taking every download without a note for a stray would loop, as an attached VLAN gives none.

**Test.** `Flowtables.*` in `tests/network/test_attach_modules.py`, which skip on the tests' kernel and were run in the emulator. `Shortcuts.*` in `tests/daemon`. A first form of the former offloaded no uploads: Linux finds the way down only if it already knows the sender's link address.

**Cost.** Nothing but a flag's reading without such a flowtable. With one, each packet runs one more program, and a download passes the bridge after all. That was not timed. The second in which the first one appears is a gap, as the daemon needs some milliseconds to see it.

**Open.** The daemon follows one tag, and does not read a bridge's own table of VLANs. So a flowtable still takes packets past:

- an attached VLAN device above a bridge with `vlan_filtering`, from an untagged port: `test_known_issue_or_a_vlan_whose_tag_a_bridge_adds`;
- by reading, such a bridge itself, towards an untagged port, if it has VLAN devices. Sent through the bridge, the frame might land in the wrong VLAN;
- by reading, an attached VLAN inside another.
