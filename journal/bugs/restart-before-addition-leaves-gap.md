# A server that restarted before its addition left a gap

**Found by** the tester of promises (a model).

**How it showed.** A new server was started, restarted in order, and then added. Every bill had a lasting gap of 1 s for it.

**Cause.** It marks its disk as running at its start, and only the statement of its stop took the mark off. A server that never learns the region's time states nothing, so the next process saw a crash.

**Fix.** Such a server puts the mark back as it found it, if it stops in order and has forwarded nothing.

**Test.** `LostRunTest.ARunThatNeverLearntTheTime*`.

**Cost.** One more sync at such a stop.
