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

**What stays open, and why.** If the first allocator to ask started after the server left the other region, or under six minutes before, the server sees just what it would if its own allocators had gone back to images. There its records are the only copy, and are billed unasked.
`CloneTest.KnownIssue*` keeps that case.

**Allocators with other names** showed nothing at first. A server now also stores the names in its roster. One that was not among them, and yet was serving a region six minutes before the server was last asked, is a clone's (`CloneTest.NorIfItsAllocatorsHave*`).
