# Fragments were overtaken after destination NAT

**Found by** the tester of routers (a model).

**How it showed.** 49 to 109 of 11,700 datagrams, with four threads.

**Cause.** Whole packets waited at the entry and fragments at the exit, under different hashes, and so on different threads.

**Fix.** The record keeps the entry's hash.

**Test.** `Packets.test_fragments_keep_their_place_after_destination_nat` in `tests/network/test_attach_packets.py`.

**Cost.** None.
