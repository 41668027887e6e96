# Packets that have waited lose their incoming device

**Found by** the tester who followed public reports about BPF forwarders (a model).

**How it showed.** A filter with `indev wan0` matched 16 of 2,655 packets of a full cap.

**Cause.** They come back from a TAP.

**Fix.** BPF cannot set the field. So the packet comes in at that device again, where a program sends it straight on to its exit. The daemon does that only for devices that some outgoing filter names.

**Test.** `Packets.test_a_filter_sees_where_a_packet_that_has_waited_came_in`.

**Cost.** Captures on that device show such a packet twice. A new filter counts after up to a second. Nothing shows whether another BPF program reads the field, so that still sees the TAP.
