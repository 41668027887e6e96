# A packet paid again when an IFB device handed it back

**Found by** the tester of routers (a model).

**How it showed.** Bills of twice the truth, nothing through a full cap, and the router's own packets stopped.

**Cause.** The packet passed the same outgoing hook twice.

**Fix.** A packet whose incoming device is an IFB device has been there before. An upper device with such a detour gives every forwarded packet a note, so that the attached device below can tell.

**Test.** `Layouts.test_download_and_outgoing_ifb_at_clsact` in `tests/network/test_attach_layouts.py`.

**Cost.** That upper device starts only when its first packet has come back.
