# Frames for another host used up a member's cap

**Found by** the tester who followed public reports about BPF forwarders (a model).

**How it showed.** 2 of 8 Mbps passed under a cap of 10.

**Cause.** The entry charged frames that Linux then ignored.

**Fix.** They come in unpaid, and pay if they reach an exit. That is safe only on a device from which nothing takes packets past the exits, so the daemon checks for other filters and for further link addresses.

**Test.** `Layouts.test_frames_for_others` in `tests/network/test_attach_layouts.py`.

**Cost.** With any other incoming filter the bug remains: `test_known_issue_frames_for_others_and_mirror`. A filter that is added is seen within 0.1 s, or 4 ms for each attached device.
