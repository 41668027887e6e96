# With remote checksum offload, every TCP and UDP packet arrived damaged

**How it showed.** An independent tester gave both tunnels `udpcsum remcsumtx remcsumrx`. Behind the border no TCP connection opened and no UDP datagram arrived, and tidegate counted nothing. Release 0.2.0 does the same. The same tester's BIG TCP find is in [its own file](big-tcp-is-malformed.md).

**Cause.** Such a sender leaves the inner checksum undone, and asks the far end to finish it with bit 21 of the VXLAN flags and the header's last byte (`VXLAN_HF_RCO` in Linux's `include/net/vxlan.h`). A server finished it and passed the request on. The far end's `remcsum_adjust` then summed over the finished field.

**Fix.** Whatever finishes a checksum also clears the request. Passing such packets untouched would not do, as long ones must still be cut. A packet that a server does not finish keeps its request.

**Test.** `Unfinished.TheFarEndIsNoLongerAskedForAChecksumThatIsFinished`. The first reproduction, with real tunnels, now passes TCP and UDP over outer IPv4 and IPv6, and with segmentation offload too.

**Cost.** One test of a bit for each finished packet.
