# A stranger's refused packets used up a member's cap

**Found by** the tester who followed public reports about BPF forwarders (a model).

**How it showed.** 2 of 8 Mbps passed, while `rp_filter` dropped all that the stranger sent.

**Cause.** The entry charges before Linux checks the source.

**Fix.** The exits note by which device each source's packets came. One that comes by another device pays at the exit.

**Test.** `Layouts.test_refused_source` in `tests/network/test_attach_layouts.py`.

**Cost.** A look-up for each packet at the entry and at the exit. It needs a device as for [frames for others](frames-for-others-use-the-cap.md), and does not help behind the same device. Letting a whole cap in unpaid while its packets vanish was dropped: packets that are taken past the exits look the same.
