# An outgoing IFB device's queue was not watched

**Found by** the tester of routers (a model).

**How it showed.** A second of 153%, and drops billed with no gap.

**Cause.** The exit runs before the filter that redirects, and the IFB device was below no other.

**Fix.** The program notes which IFB devices hand packets back to which hook, and the daemon counts those queues as behind it. A redirect to another card counts by the list of `mirred` actions.

**Test.** `Layouts.test_outgoing_ifb` in `tests/network/test_attach_layouts.py`. `Layouts.test_outgoing_redirect` in `tests/network/test_attach_layouts.py`.

**Cost.** What such a queue drops is still billed, now with a gap. Counting every IFB device was dropped, as an incoming shaper's drops would mark sound bills.
