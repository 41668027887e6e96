# A gap named fewer seconds than were lost

**How it showed.** On real processes, in [finding 23](../independent-check.md) of the independent check. Every server was killed just over a second into an interval, and was back on an empty disk within 0.3 s. Each gap said 1 s, where 1.6 s of traffic was missing.
The removed replicas in that run had no part in it.

**Cause.** A crashed process forwards into the second in which its successor starts. A disk that survives knows that, and marks the second as partial. An empty or old disk does not, and the book doubted that second only if it directly followed the last booked one.
The earlier search missed it because `FakeRegion` counts no bytes for a second that is cut short.

**Fix.** The book doubts an empty disk's first statement whenever the server has run before, and the second after idle time that it does not believe.

A twin showed in a new test. An empty or old disk that started in the very second of an orderly stop stated that second again. No book took the statement, so its bytes were lost with no gap, and the books went on believing in the stop.
The server now has the replicas ask at once, and starts its record where their books end.

**Tests.** `LostRunTest.AnEmptyDisk*` and `AnOldDiskLeaves*` in `telemetry_test`.

**Cost.** One more second of gap after a lost disk.
