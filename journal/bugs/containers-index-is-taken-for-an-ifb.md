# Open: a container's device is taken for an IFB device with the same index

**Found by** the tester of routers (a model).

**How it showed.** A container forwarded to a blocked member by its macvlan. All 892 packets passed, unbilled, and so did those after the server's stop.

**Cause.** The packet keeps the index of the container's incoming device. An IFB device of the router's had that too, so the exit took the packet for one that had paid and come back from there.

**Still open.** Delete IFB devices that you do not use, and give the others a high `index`.

**Test.** `Guests.test_known_issue_blocks_what_it_forwards_from_a_device_*` requires the block to hold once that IFB device is gone.

**What was tried.** Only another outgoing filter can send a packet through an IFB device. One build had such a frame pay on an attached device with no other filter. That blocked all of the finder's packets, and the routers' suites passed. It was left out, as the path through IFB devices was being changed for another bug.
