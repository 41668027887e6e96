# A leader that could not hear a server bound a quota late

**Found by** the independent tester: 9 MB passed a quota of 1 MB, and it bound 9 to 22 s late.

Only the leader asked for the servers' last seconds and submitted counts. A server keeps its lease with any majority, which need not
include the leader.

**Fix.** A majority of the replicas ask, so one of them hears each server that has a lease. The others leave a decision to the leader for
0.7 s first.

**Test.** `QuotaTest.ItBindsThoughTheLeaderCannotHearTheServer`.
