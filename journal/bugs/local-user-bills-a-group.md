# Any user of a router could add to a customer's bill

**Found by** the tester of guards (a model).

**How it showed.** With `SO_TXTIME`, the user `nobody` added 3 to 4 MB to a bill in 5 s.

**Cause.** A note was a delivery time that named the cap, and its only secret was one byte.

**Fix.** A note names a record, and counts only if that holds the same 29 random bits. See [attached-passages](../attached-passages.md), also for what was weighed.

**Test.** `Packets.test_a_delivery_time_that_looks_like_a_note_bills_nobody` in `tests/network/test_attach_packets.py`.

**Cost.** 2.9 MB of kernel memory for each processor.
