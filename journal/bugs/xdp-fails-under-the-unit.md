# With the unit's capabilities, XDP was never ready and could not start again

**Found by** the tester of routers (a model).

**How it showed.** `/readyz` gave 503, and the next start ended with "cannot look at its XDP program". Another's XDP program on any device
stopped a start too.

**Cause.** The XDP program was opened by its number, which takes `CAP_SYS_ADMIN`, and it was not pinned. All tests but one ran as full root.

**Fix.** It is pinned and found like the other programs. One that cannot be opened and is not listed is another's.

**Tests.** `AttachedRouter` now runs its server with only the unit's capabilities, so all of `test_attach_xdp.py` shows it.
`test_leaves_the_xdp_program_of_another_alone`.

**Cost.** None.
