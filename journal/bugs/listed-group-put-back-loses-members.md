# A listing's entry, put back, emptied its group

**Found by** the tester of clients and tools (a model).

**How it showed.** A program paged through `GET /v1/groups`, changed a cap, and sent the entry with `PUT`. It got 200, and the customer had no members, and so no cap.

**Cause.** `member_count` is ignored so that a whole group can be put back. That admitted a summary too, and `members` is empty by default.

**Fix.** A body that counts members but lists none gets 400.

**Test.** `Slips.AListingsSummary*`.

**Cost.** A program that meant to empty a group that way must send `"members": []`.
