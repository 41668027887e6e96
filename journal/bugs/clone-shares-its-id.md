# A clone of a region billed its original's records

**Found by** the author of [the ids on records](../foreign-usage.md) (a model), by reasoning. **Fixed from level 2,** where the two run side by side.

**How it showed.** A second region was started from images of the first one's allocators. A server that then moved between them with its directory had up to two days of its records billed in both, with no gap.

**Cause.** The id is part of the images.

**Fix.** Each question for statements names the allocator's process and its age. A server stores when each allocator last asked. If after a restart another process of that name asks, and was running then too, there are two regions, and the server keeps its records aside (`telemetry/billing/recovery/twins`).
Both the region's clock and the server's wall clock must show the overlap, as either may have been set back. A wrong verdict deletes nothing: the operator can adopt the records.

**Test.** `CloneTest.DoesNotBill*`.

**Cost.** About ten bytes in each such question, and a small write without a sync on the server, once a second at most. A server that moves back does not hand in its earlier records by itself.

**What failed.** An overlap of 5 s was enough at first. The tester of this fix (a model) started a region cold with all wall clocks 20 s behind, and its servers took it for a clone. A cold start cannot go back behind the books, which lag by an interval and a minute at most, so the overlap must now be longer (`UsageTest.AColdStartThatSetsTheClocksBack*`).

**Ruled out.** A command that draws a new id helps only an operator who knows of the trap.

**A young clone passed.** If its allocators started after the server left, or under six minutes before, the server saw just what it would if its own had gone back to images. There its records are the only copy, so they were billed unasked.

**From level 3 both are refused.** Books collect the last 64 runs of all allocators' processes, and send them with each question. After a restart the server states nothing until a book shows that a process which it knew has worked on it up to a minute before the server left. If most books reach back to that time and none shows it, the records are kept aside.
The first rule is now a case of this one, with a list of only the asker's own run. `CloneTest.*` and `UsageTest.ACloneFromImages*` show it.

**Its cost.** One more command after a return to images, and the first second of each server's new log stays a gap. Up to 1.3 kB in each question, by its fields' sizes, and a small write on each allocator every 10 s.

**What failed.** At first "left" was the last question of any allocator. Five seeds of `FleetChangesTest` then needed an adoption, after an allocator that had run alone lost its disk. It is now the time at which a majority last asked.
Comparing a book's sums with the log was ruled out by reading: a namesake with more traffic passes, and every restart of a region would fetch an interval for each server.

**Limits.** A clone still bills what the server recorded within a minute of the images, or in an outage during which they were made. Those seconds belong to the history that both regions share. Images from before level 3 have no runs (`CloneTest.KnownIssue*`).
Nor do short runs show anything. A tester imaged the stopped allocators of a region of a few seconds, ran it for 80 s more, and put the images back. Its servers handed in everything, with no adoption, as by the code they would in a clone.
