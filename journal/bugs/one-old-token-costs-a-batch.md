# one-old-token-costs-a-batch: a late relay dropped packets that were paid for

**Found by** counting each place where a packet is dropped, on a full machine (a model).

**How it showed.** With 96 servers and 950,000 packets a second on 32 cores, 7% of all packets missed their deadline.

**Cause.** A batch had the deadline of its earliest token or hold. A late thread has many tokens in one batch, and one of
them is nearly always about to end.

**Fix.** Each released packet has the end of its own token and hold. Slices, credit and the table still give one deadline
to the batch. A flight lands only after its last token, if its worker stalls. A relay uses this; an attached server and
the library still go by the batch's earliest.

**Tests.** `TwoTokens.*`.
