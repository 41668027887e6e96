# Packets that have waited lose their incoming device

**Found by** the tester who followed public reports about BPF forwarders (a model).

**How it showed.** A filter with `indev wan0` matched 16 of 2,655 packets of a full cap.

**Cause.** They come back from a TAP.

**Still open.** The manual advises marks.

**Test.** `Packets.test_known_issue_a_filter_sees_where_a_packet_that_has_waited_came_in` in `tests/network/test_attach_packets.py`. It requires the cap and the bill.

**What was tried.** Only reasoning. BPF cannot set the field. A packet could get it by coming in at that device again, and being sent on from there. That takes an incoming program on every device, and the filters before it would see the packet twice.
