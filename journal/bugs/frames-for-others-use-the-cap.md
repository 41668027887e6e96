# Frames for another host used up a member's cap

**Found by** the tester who followed public reports about BPF forwarders (a model).

**How it showed.** 2 of 8 Mbps passed under a cap of 10.

**Cause.** The entry charged frames that Linux then ignored.

**Fix.** They come in unpaid, and pay if they reach an exit. That is safe only on a device from which nothing takes packets past the exits, so the daemon checks for other filters and for further link addresses.

Filters that can only mirror or classify do not count, once an exit has seen the source. Without that condition, a mirror that serves as a wire would be free.

**Tests.** `Layouts.test_frames_for_others` and `test_frames_for_others_and_mirror`.

**Cost.** The bug remains beside another BPF program or a macvlan, and beside any filter while some tc action redirects. A filter that is added is seen within 0.1 s, or 4 ms for each attached device.
