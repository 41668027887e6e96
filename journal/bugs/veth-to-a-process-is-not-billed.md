# Packets for a process at the end of a veth were not billed

**Found by** a fixer (a model), whose rig had such a router.

**How it showed.** 10.1 MB forwarded, none billed, and no gap. No release had this.

**Cause.** A veth with both ends in the namespace left the bill to a later device.

**Fix.** It does so only if its other end has a master, an address, a device on top or a filter that may redirect.

**Test.** `Packets.test_bills_what_a_process_reads_from_the_other_end_of_a_veth`.
