# A tunnel hid the uplink's queue and the firewall

**Found by** the tester of routers (a model).

**How it showed.** A second of 154%, and bills of three times the truth with no gap.

**Cause.** The tunnel's exit billed, and nothing linked it to the device below.

**Fix.** The note goes on with the outer packet, and the last exit bills the inner length. See [attached-passages](../attached-passages.md).

**Test.** `Layouts.test_tunnel_to_peer*` in `tests/network/test_attach_layouts.py`.

**Cost.** Kinds of device that are not known to keep a note, such as WireGuard, have gaps while members use them. The log names those, but `status` does not yet. Between two members, a packet that goes through a tunnel may pay its source twice while the destination's cap is full; that is by reading.
