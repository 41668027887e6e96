# A bridge with a queue billed what its port dropped

**Found by** the tester of routers (a model).

**How it showed.** 18.7 MB billed of 6.2 MB, with no gap.

**Cause.** The payers went down in the core's memory, which did not outlast a queue. So such a bridge billed by itself.

**Fix.** The payers are in the packet's record. The bridge takes the surcharge for its own queue, and the port bills.

**Test.** `Layouts.test_floating_address_and_bridge_with_a_queue` in `tests/network/test_attach_layouts.py`.

**Cost.** None. That test showed that two members behind a routing bridge paid the source twice: once at the bridge, and once with the destination. Now a bridge leaves all paying to its port.
