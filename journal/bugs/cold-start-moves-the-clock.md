# A cold start with most wall clocks ahead moves the region's clock for good

**Open.** Found by a review (a model), with [wall-clock-erases-usage](wall-clock-erases-usage.md).

**How it shows.** All nodes stop, and most start with their wall clocks far ahead. Usage goes to intervals that far in the future, also after the wall clocks are set right. No byte is lost or counted twice.

**Cause.** At the start, nothing on any disk tells this from a stop of that length. Afterwards the clock may not go back, since a book takes each second of a server only once.

**What a fix needs.** A command that sets the clock back, and moves the recorded intervals with it on every node. That has not been built.

**Test.** `UnprovenTimeTest.KnownIssueTheClock*`.
