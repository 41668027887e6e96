# After a gateway's JSON with status 200, the status page stayed "Healthy"

**How it showed.** An independent tester had nginx answer `200 {"status":"maintenance"}` for 6 s in front of the open page. The verdict never changed again, even with the majority lost.

**Cause.** The page stored the foreign body as its last overview. Every later round threw while reading that, before it could replace it.

**Fix.** Each call names a field that only a replica's answer has. A body without it counts as no answer, and is never stored.

**Test.** `StatusPage.AGatewaysOwnJsonIsAnOutageThatPasses`.

**Cost.** None.
