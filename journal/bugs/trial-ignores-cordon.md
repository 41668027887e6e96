# On trial, a cordoned server was ready for half a second at each start

**Found by** an independent tester.

**How it showed.** In a region on trial with 1.5 million members, a cordoned or drained server answered `/readyz` with 200 for 0.45 to 0.7 s after each start. A router that probed then would have sent it flows.

**Cause.** Only the table says that a server is cordoned, and on trial a server was ready before it had one.

**Fix.** A server without a table is not ready in its first 3 s. It still forwards what reaches it, as a trial promises.

**Test.** `Outage.ACordonedServerOnTrial*`.

**Cost.** On trial, a server that can load no table is ready 3 s later. It must become ready in the end, or a cold start on trial would carry nothing. So a cordoned server that gets no table in that time is ready until it has one.
