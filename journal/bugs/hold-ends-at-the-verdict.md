# hold-ends-at-the-verdict: a late worker sent a packet however long it had been held

**Found by** the reviewer who ran the long check of the promises (a model).

**How it showed.** Piece 910754 of an 80-minute run held a packet for 702 ms, and 910766 for 302 ms.

**Cause.** Only the control thread looked at a packet's age, as it gave its verdict. A worker that took the verdict late, or stalled before its send, was bound by the lease alone. Packets that waited in a worker's own line had no limit at all.

**Fix.** The worker drops a held packet that is 295 ms old, or 975 ms under huge trains. The same time bounds its batch's send deadline. Such a packet counts as `not_sent`, and is not billed.

**Test.** `LateWorker.*`. The two pieces depended on a busy host, and were not run again.

**Cost.** A worker that stalls loses the packets that it held, where it used to send them late. On an even share, whose packets wait for up to 280 ms, 15 ms is enough to lose one batch.
