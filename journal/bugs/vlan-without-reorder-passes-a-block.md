# A VLAN device with `reorder_hdr off` passed caps and blocks

**Found by** the tester of routers (a model), on Debian's Linux 6.12 in an emulator.

**How it showed.** With that device attached, all 714 uploads passed at twice the cap, and all 44 of a blocked member. The bill was 0, with no gap.

**Cause.** Linux puts the tag back into the frame, but leaves the packet's type at IP. The entry read the addresses four bytes early.

**Fix.** The entry takes such a tag out. Only skipping it would not do: a packet that has waited would come in again with the tag, as if for a second VLAN.

**Test.** `Vlans.*` in `tests/network/test_attach_modules.py`. It skips on the tests' kernel. In the emulator it failed before and passes now.

**Cost.** The device's own incoming filters no longer see the tag.
