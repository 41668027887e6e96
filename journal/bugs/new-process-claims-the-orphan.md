# A new process ended the reserve for its predecessor's queue

**Found by** the tester of the fixes to caps (a model). 0.4.0 passes the cap too.

**How it showed.** A relay with a stalled queue was restarted, got traffic again, and greeted a second time, as its owner died or it was cut off. When the old queue emptied, a second held 110 to 112% of a strict cap.

**Cause.** Any greeting with a backlog counted as the old process's, though the new one had a small backlog of its own.

**Fix and cost.** [Reserves bear the mark of their process](ghost-reserve.md).

**Test.** `Reserves.AreNotEndedByTheNextProcess*`.
