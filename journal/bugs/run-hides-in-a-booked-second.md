# A run that began as the second of a stop ended could leave no gap

**Found by** the test command on two cores: `BadDisk.AServerThatCannotOpenItsFileIsBilled*` failed once, and passed 24 times afterwards. Its log did not show the cause. A story of the likeliest one fails every time.

**How it showed.** A server stopped, and started on an empty disk within the same second. It forwarded for under 10 s, was killed, and came back on its old disk. The bill lacked that run, with no gap.

**Cause.** A run has its first second booked at once, so that the books know of it. The stop had taken that second already. The server noticed that only if a replica asked before the second ended. Otherwise it took the stop's booking for its own.

**Fix.** If a replica has that second when it first asks, the run starts again with the next.

**Review.** An independent tester showed that a server on trial, which forwards at once, still lost that second's bytes with no gap, in 9 of 16 such starts. If it had any, the next second is now a gap, when the first book to ask shows the loss. Going by any book made false gaps in two seeds of `FleetChangesTest`. The tester's script then showed a gap in 8 of 8 starts.

**Tests.** `LostRunTest.OneThatStartsAsTheSecondOfAStopEndsIsAGap` and `LostRunTest.SoIsWhatItForwardedInThatSecond`.

**Cost.** One more statement at such a start.

## When that second is an interval's last

A further tester showed, in 8 of 8 starts, that the gap or the bytes then went to the next interval. A restart on the same disk moved its bytes there too.

**Fix.** A statement can carry a *remainder*: what its process forwarded in a second that the process before it had stated. The new process takes a sample at the interval's end for that.
The book adds it to the interval of that second, whose coverage notes it, so it counts once however it is copied.

| case | result |
| --- | --- |
| The same disk, or another one and a replica asks within the second | The bytes are billed in their interval, with no gap |
| Another disk, and no replica asks until the second is stated | That second is a gap, in its own interval. A book that lacks the stop may take the statement, so sending the bytes again could bill them twice |
| The process crashes before it states the remainder | The next one marks that second as a gap |

**Not chosen.** Dropping the bytes and marking the second in every case is simpler, but a planned restart would then lose bytes.

**Tests.** `LastSecondTest.*` and `LostRunTest.ThatGapIsInItsOwnIntervalIfTheSecondIsTheLast`.
