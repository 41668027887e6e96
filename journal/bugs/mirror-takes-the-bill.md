# A mirror's copy took the real packet's bill

**Found by** the tester of routers (a model).

**How it showed.** Bills went by the monitor's port, from a fifth of the truth to bytes that never left, and a stalled uplink passed 154% of the cap.

**Cause.** The copy reached an exit first. The real packet then counted as the second copy, with no payers.

**Fix.** The daemon lists the targets of `mirred` actions. At such a device, a packet whose hop limit the router has not lowered is a copy, and pays nothing. Any other copy keeps its payers and pays the surcharge, and the first that a queue takes is billed. If another is lost, the second is a gap.

**Test.** `Layouts.test_mirror` in `tests/network/test_attach_layouts.py`.

**Cost.** A mirror by a BPF program or by nftables is not recognised. Its copy is still billed if the firewall drops the original, with no gap.
