# A tunnel behind a queue billed another customer

**Found by** the second tester of routers (a model).

**How it showed.** A group with no traffic was billed 18.9 MB of another's 20.8, with no gap.

**Cause.** A short note is an index into a ring of sources, which every packet for the machine moved on.

**Fix.** Each source keeps one place, found by its hash. Those whose packets are forwarded keep theirs longest.

**Test.** `Tunnels.test_bills_what_has_waited_before_it_*`.

**Cost.** The note has no room for a check. With over 16,384 sources of tunnelled packets within one wait, a packet can still be taken for another's.
