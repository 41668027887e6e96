# A mistake in the region file ended both processes of a reload

**Found by** the tester of routers (a model).

**How it showed.** With a wrong `health`, `control` or `key_file`, or without `nft`, the old process ended with 0 and the new one with 1.
The router forwarded nothing. With another region's key, the new one took over and never won a lease.

**Cause.** The old process was stopped before the new one read its key, bound its ports and attached. Any device that took no program was
fatal at a start, though it only made a running server unready.

**Fix.** The new process tries everything first. It puts a program that does nothing on each hook that has none of tidegate's, tries XDP,
and has nft check a barrier. The two processes prove their keys to each other. It binds its addresses, and accepts "in use" only for a port
that the old process says it holds. A `control` that is neither the old one nor the roster's is refused, as no allocator would answer there.
After the stop, one loop attaches and keeps trying, so the code that undid a failed attachment is gone. A socket for successors that cannot
be made, as on a read-only disk, is now a warning.

**Tests.** `test_attach_reload.py` makes 13 mistakes under traffic, and loses no packet. It also has a device that takes no program.

**Cost.** A start runs nft once more, and tries two hooks for each new device. A reload cannot move `control` to an address outside the
roster. Release 0.4.0 answers neither question, so in the reload that replaces it a wrong key, a stranger on a port and a wrong but local
`control` are not found.

**What failed.** I added a check for two reloads at once. Its test showed that the second already fails on the names of the TAP devices, so
the check went again.
