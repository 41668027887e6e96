# An unsent packet came off another customer's bill

**Found by** the tester of clients and tools (a model).

**How it showed.** An address changed its group between a batch's admission and `tidegate_worker_unsent()`. Its customer was billed for 13 packets that never left, and another for as many too few, with no gap. Relays share the code.

**Cause.** The worker looked the packet up anew. Finding no such charge in the batch, it withdrew any of the same length.

**Fix.** The batch keeps a hash of each packet's addresses, and matches by that first.

**Test.** `Regrouping.AnUnsentPacket*`.

**Cost.** Three multiplications and a store for each packet, and 0.5 MB of address space for each worker.
