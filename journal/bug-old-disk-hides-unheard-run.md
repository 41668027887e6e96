# An old disk hides a run that no replica heard

**Open.** The bill lacks that run's bytes, and shows no gap.

**How it shows.** A server stops in order, and its disk is copied. It starts again and forwards, and no replica hears of it from the start of that run to its end. Then it starts on the copy, and states that it has been off since its stop.

**Why it stays.** The server's disk and every book are the same, bit for bit, as if the server had stayed off. So any rule that marks this as a gap also marks the downtime of every planned restart, for good.

**What narrows it.** A server urges every replica to book its start, so one second of contact with one replica makes the run a gap. An empty disk in place of the copy always leaves a gap.

**Test.** `AbsenceTest.KnownIssueARunThatNobodyHeard*` in `telemetry_test`.

**What was considered.** Other servers could store that they heard it run, and tell the replicas later. That needs a new message and record, and does not help a server that is cut off from them too.
