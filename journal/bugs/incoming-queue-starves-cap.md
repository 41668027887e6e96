# A queue before the exit starved a full cap

**Found by** the tester of routers (a model).

**How it showed.** 1 Mbps of 18 under a cap of 20, and none with NAT.

**Cause.** Each packet paid at the entry and again at the exit, where a small full cap had nothing left.

**Fix.** After two failed second payments, the cap's packets come in unpaid, for as long as they come late. A flow first loses what would overtake its packets that wait at the entry.

**Test.** `Layouts.test_incoming_queue_and_nat` in `tests/network/test_attach_layouts.py`.

**Cost.** Meanwhile that cap's excess passes the queue before it is dropped. Starting on lateness alone was dropped, as one jump of the kernel's timer would do it.
