# An IFB device with `fq` dropped all uploads

**Found by** the tester of routers (a model), on Debian's Linux 6.12 in an emulator.

**How it showed.** The usual incoming shaper had an `fq` leaf. None of 89 uploads arrived under a cap with room, and nor did a datagram for the router itself.

**Cause.** A note is a delivery time centuries ahead, and `fq` drops what lies beyond its horizon. The exits take the note off before every other such queue, but an IFB device had no program.

**Fix.** It has one now, which swaps the note for a ticket if the queue goes by delivery times, or no daemon is there to tell. The ticket is the present time, less at most 66 µs, so that its low bits name a place in a ring. Tickets only grow, which keeps a flow in order. The next program puts the note back, so caps and bills are as with any other queue. A bridge's outgoing IFB device is mended with it.

**Not taken.** A plain counter, as a time long past: `fq` marks packets as congested that are over 71 minutes late. Only a short note: a packet that has paid would pay again.

**Test.** `TimedQueues.*` in `tests/network/test_attach_modules.py`. The one with a real `fq` skips on the tests' kernel. In the emulator it failed before and passes now. The other stands a small program in for the queue.

**Cost.** 1 MB, and one more value of `tc_index`. A packet is dropped if 65,536 later ones enter such queues while it waits. A new `fq` still drops packets for the few milliseconds until the daemon has seen it. Before Linux 6.6 that is up to a second, or as long as none runs: the program takes a `clsact` qdisc there, so only a device with such a queue gets it.
