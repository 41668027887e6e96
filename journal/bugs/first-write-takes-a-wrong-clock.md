# An allocator's first write still took its own wrong clock

**Found by** the tester of recent fixes (a model).

**How it showed.** An allocator restarted on a wall clock 30 days ahead, while a client kept retrying a `PUT`. That group's serial lay 30 days ahead. After a later return to images, a new group was billed 600 kB of a lost one.

**Cause.** [The first fix](one-fast-clock-ends-serial-leaps.md) left the moments before the allocator has the region's time. We took those for too short to matter, but a client that retries always meets them.

**Fix.** A write of groups waits for that time, for up to a second after the allocator has found a leader.

**Test.** `Numbers.AFirstGroupWaitsBrieflyForTheRegionsTime`, and the tester's script.

**Cost.** A write just after a start can take up to a second longer.

**What the fix broke.** The tester of upgrades (a model) cancelled an import during that wait. It was still made, and undid a later block. A command is now refused after any wait if its caller has hung up, and the same test covers that.

**Not built.** With no least serial until then, a retrying client would get [an old serial](images-reuse-a-serial.md) after every return to images. With no limit to the wait, a damaged `telemetry.db` would stop writes.
