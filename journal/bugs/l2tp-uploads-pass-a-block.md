# Uploads out of an L2TP tunnel passed caps and blocks

**Found by** the tester of routers (a model), on Debian's Linux 6.12 in an emulator.

**How it showed.** A member's L2TPv3 tunnel ended at the router's address on an attached card. 714 of 714 uploads passed at twice the cap, and all while it was blocked. The bill was 0, with no gap.

**Cause.** The tunnel's device has no link kind, so the daemon took it for a card. The exits ignore the short note of what comes in at a card.

**Fix.** A device without a kind counts as a card only if Linux names its parent on some bus.

**Test.** `Tunnels.test_caps_what_comes_out_of_l2tp`. It skips on a kernel without L2TP, and was run in the emulator.

**What is left.** By reading, the device has no incoming program, so a filter that [erases the note](filters-erase-a-tunnels-note.md) still frees those packets.
