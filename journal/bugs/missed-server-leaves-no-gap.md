# A replica that missed a server's addition billed too little, with no gap

**How it showed.** A replica was down while a server joined and forwarded. Back with its old roster, it billed nothing for that server and showed no gap, until its next comparison with a replica that knew. During an outage of the others that never came.

**Cause.** A report counted only the servers in the replica's own book.

**Fix.** Each usage call also asks the other replicas when each server came and went. Unless all answer, it asks the servers for the versions of their rosters, and answers 503 if one is newer than any that it knows.
Without a majority it also does if it has never heard a server of its roster and cannot reach it. A replica that reaches no server shows a gap for each one that it knows.

A book stores the newest roster up to which it knows every server (`telemetry/billing/recovery/known_roster`). Each version adds or removes one server, so a later roster hides none if it differs by as many servers as versions.
If it differs by fewer, one came and went. The replica then answers 503 until a book that knows has told it, or all the others answer.

**Tests.** `MissedServerTest.*` and `FleetChangesTest` in `telemetry_test`. 10 of 900 seeds of the latter failed without the rule for a server never heard.

**Cost.** About 20 bytes for each server, from each replica, in each call. A call waits up to 700 ms for a replica that has just died, and up to 200 ms more while one is away.

**Review.** The first fix had five holes, which are closed.

| hole | now |
| --- | --- |
| A replica missed both the addition and the removal, and then lost the others | The known roster, above |
| A majority counted as knowing, though one of it had an empty disk | Only all replicas together do |
| The one book that had heard the server was away, and another was wiped. The gap began when the third first saw the name (2 of 900 harsh seeds) | A replica that was away dates a newcomer from its last comparison, until a statement says otherwise |
| A replica on a full disk could not store what the others told it, and billed without the server (an independent tester) | It answers 503 |
| A replica with an old roster took the newcomer for removed. After the true removal its earlier date spread, and cut every book's gap short | A roster older than the known one removes nobody |

The dating of a newcomer left a false gap for good in 1 of 600 further seeds (7000568): a book that was being copied took the guess for a statement's word. `AdoptionTest.AnIntervalOutranks*` shows it.
