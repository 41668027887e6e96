# MACsec over an attached card took packets past the caps

**Since [ports](../port-devices.md):** A server refuses such a card, and closes a MACsec device that appears on it later. The rest of this page is about release 0.5.0.

**Found by** the tester of routers (a model), on Debian's Linux 6.12 in an emulator.

**How it shows.** A member's link had MACsec, and the card below was attached. All packets passed its cap and its block both ways. The bill was 0, with no gap.

**Cause.** At the card the frames are encrypted, so they are not IP. Attach the MACsec device instead.

**Test.** `test_known_issue_blocks_a_member_behind_macsec_*` shows it, and that attaching that device stops both ways. It skips on a kernel without MACsec.

**What was not built.** A server could refuse such a card, as it does a bond's port. But one whose MACsec carries only an uplink or its control traffic would then stop at its upgrade. A gap would take one more look-up at every Ethernet exit.
