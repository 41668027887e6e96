# page-states-unknowns

| how it showed | cause | fix |
| --- | --- | --- |
| A cut-off replica's page had every server "without a lease", and "No group had traffic" | Silence was read as news | Without a majority in sight, silent servers are unknown, also in `status`. So is traffic when no server was counted |
| A prefix that only overlaps a group "is in" it | Overlap was taken for containment | It "is partly in" |
| A click on a group that is named like another's address showed the other | Addresses outrank names | A click asks with `by=name` |
| After a pasted link, Enter in the time box showed the group left in the search box | The box was not cleared | It is |
| A frozen replica's page said "Healthy" for 7 s | Nothing showed until the call timed out | After 1 s it says that it waits |
| A server that had returned "did not answer" for 150 s | Long periods are asked for seldom | They are asked for again when a node's state changes |

**Tests.** `tests/monitor/page_doubts_test.cpp`. `Explain.TakesAPortOrAPrefix` expected "is in" of a wider prefix, and now expects "is partly in".

**Cost.** None.

**Review.** All six tests fail on the page's earlier scripts, each at the check of its own case. The changed `Explain.TakesAPortOrAPrefix` still checks all five subjects.
