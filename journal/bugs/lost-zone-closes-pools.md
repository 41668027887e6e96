# A zone that is lost with its allocator closes that one's pools for 200 ms

**Open.** The next owner must wait until the old one's tokens have ended, as it may only be cut off. [Outlines](../outlines.md) removed the rest of the wait. A full cap that lives on
its pool loses that time, so a region's loss grows with the traffic of such caps. [The manual](../../docs/performance.md#the-loss-of-a-zone) has the figures.

**Test.** `ScriptedOutlines.KnownIssue*`.
