# A container's device was taken for an IFB device with the same index

**Found by** the tester of routers (a model).

**How it showed.** A container forwarded to a blocked member by its macvlan. All 892 packets passed, unbilled, and so did those after the server's stop.

**Cause.** The packet keeps the index of the container's incoming device. An IFB device of the router's had that too, so the exit took the packet for one that had paid and come back from there.

**Fix.** Only another outgoing filter can send a packet through an IFB device. On an attached device that has none, a frame with no note and another host's link address now pays.

**Test.** `Guests.test_blocks_what_it_forwards_from_a_device_with_the_index_of_an_ifb_*`.

**Cost.** A machine with an IFB device counts each attached device's filters after every change.

**What is left.** By reading, those packets still pass if the device has any other outgoing filter. So they do after any change to a device or a filter, until a daemon has looked.
