# Two members paid twice by a floating address

**Found by** the tester of routers (a model).

**How it showed.** 40 to 73% of the cap.

**Cause.** Destination NAT changed the flow's hash, so the entry did not see that earlier packets waited at the exit.

**Fix.** The record keeps the entry's hash, and the source before NAT. Later packets follow to the exit unpaid. If that is too late, the cap counts as starved: see [the incoming queue](incoming-queue-starves-cap.md).

**Test.** `Layouts.test_floating_address_and_bridge_with_a_queue` in `tests/network/test_attach_layouts.py`.

**Cost.** Nothing more.
