# Packets for a process at the end of a veth were not billed

**Found by** a fixer (a model), whose rig had such a router.

**How it showed.** 10.1 MB forwarded, none billed, and no gap. No release had this.

**Cause.** A veth with both ends in the namespace left the bill to a later device. And the frames that a process wrote to such a veth counted as the machine's own, so they paid no cap. I mended only the first at first, and the rig still billed nothing.

**Fix.** It does so only if its other end has a master, an address, a device on top or a filter that may redirect. A packet socket's frames there are the machine's own only if their source is.

**Test.** `Packets.test_bills_what_a_process_reads_from_the_other_end_of_a_veth`, and its twin for writing.
