# A pause with stopped clocks made an interval too high, and marked only the next

**Found by** reading the manual against its promises (a model).

**How it showed.** A server that is paused with all its clocks across an interval's end bills its first round trip after waking to the earlier interval. Only the later one had a gap.

**Cause.** The recorder doubted the seconds that lacked the bytes, and not those that had got them.

**Fix.** It marks a second of the earlier interval too. If that interval is closed already, a remainder does so.

**Tests.** `PauseAcrossIntervalsTest.OneWithStoppedClocks*`.

**Cost.** The bytes still lie in the earlier interval, as nothing on the server tells when it woke.
