# A pause of over six hours moved or lost the bytes before it

**Found by** the tester who followed others' leads (a model).

**How it showed.** After a pause of seven hours, 700,000 bytes were billed to the interval of waking, and 800,000 to none.

**Cause.** The recorder skipped ahead before it filed the sample from before the pause. The skip also took the open statement, with its bytes, for idle time, of which books add no bytes.

**Fix.** It files the sample in its own interval and closes the statement first.

**Tests.** `PauseAcrossIntervalsTest.OneOfSevenHours*`.

**Cost.** None.
