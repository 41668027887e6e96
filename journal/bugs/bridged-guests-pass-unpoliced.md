# Guests on a bridge with the uplink passed their caps, with `status` healthy

**Found by** a tester (a model), in release 0.5.0.

**How it showed.** A hypervisor bridged a guest to its uplink, and the region file attached the bridge. 30 Mbps passed a cap of 10 each way, with no bill and no gap. So it did with the uplink attached, with a guest's TAP that was not on the list, and in Open vSwitch's userspace datapath.

**Cause.** A bridge's own hooks see only what the machine routes, and the server took any Ethernet device.

**Fix.** [One table](../port-devices.md) refuses such a bridge and that datapath, and says what to name: `"attach": ["tap*"]`, or the card in `uplinks`. What only the packets show is closed or marked as a gap, and `status --check` fails.

**Tests.** `PortTable.*`, `Hypervisor.*` in `test_attach_ports.py`, and the refusals of `test_attach_layouts.py`.
