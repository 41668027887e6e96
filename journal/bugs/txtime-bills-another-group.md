# A container behind a router could bill another group

**Found by** the tester of other testers' leads (a model).

**How it showed.** A group with no traffic was billed 2 MB in each direction.

**Cause.** As for [a local user](local-user-bills-a-group.md). A delivery time survives a veth.

**Fix.** The same. Clearing false notes at each device's entry was dropped, as it misses a macvlan in another namespace.

**Test.** `Packets.test_a_delivery_time_that_looks_like_a_note_bills_nobody` in `tests/network/test_attach_packets.py`.

**Cost.** Nothing more.
