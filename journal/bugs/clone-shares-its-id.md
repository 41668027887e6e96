# A clone of a region bills its original's records

**Found by** the author of [the ids on records](../foreign-usage.md) (a model), by reasoning. **It is open**.

**How it shows.** A second region is started from images of the first one's allocators. A server that then moves between them with its directory has up to two days of its records billed in both, with no gap. From level 2, groups that were created after the cloning have different serials, so the bytes go to the same group's copy or to a number.

**Cause.** The id is part of the images.

**Why it is open.** To a server, a clone looks like its own region after its allocators went back to images and moved, and there its records are the only copy. A command that draws a new id would tell them apart. That was not built. Make a second region from an export, or wipe a server that moves.

**Test.** `UnknownOriginTest.KnownIssueAClone*`.
