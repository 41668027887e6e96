# full-disk-keeps-withdrawn-policy: a full disk could not note that a policy was withdrawn

**Found by** the tester of the operator's tools (a model).

**How it showed.** A server with a full disk restarted beside a stale allocator, followed the old policy, and a strict cap carried 133%.

**Cause.** A record had a spare file only after its second write, and the second write was the withdrawal.

**Fix.** A server sets a file aside at its start for each of a record's first two writes. And a record allows a policy only once the present process has written it, so one that takes no write is not believed.

**Tests.** `RecordFilesTest.EvenThoseTakeFilesThatWereSetAsideAtTheStart`.

**Cost.** Up to six files of 4 KB.

**Tried first.** Writing each record twice at the start. But an attached server is made while its predecessor still writes those files, and `outage.record` would no longer show that there has been an outage.
