# An unlimited direction was not billed

**How it showed.** 5 MB arrived through a direction that was `unlimited`. `usage` said 0 with no gap, `explain` said that no traffic was recorded, and metrics and the status page showed none.

**Cause.** Usage came from the gates, and a direction without a cap has no gate.

**Fix.** Usage no longer comes from enforcement. Each worker counts what has left it by the slot of each address (`node/packet_outcomes`), and `node/usage_tally` adds the gates' drops and delays.
That replaces the separate tally for an open server, and also mends [dropped-packets-billed](dropped-packets-billed.md). Unlimited traffic that a server stops because it may have missed a cap now shows as `no_lease`.

**Tests.** `node_test *Bill*`, and with real packets `monitor_test BilledBytes.OfAnUnlimitedDirection` and `StatusPage.ShowsTheTrafficOfAnUnlimitedDirection`.

**Cost.** One core takes 5 to 13 ns more for each packet: 36, 47 and 47 ns against 31, 34 and 39 in `packet_path_bench --alone ipv4-uniform`, run alternately on a busy machine. A worker has about 3 MB more.

**Not chosen.** Reading the credit that a purse waives. It misses packets that go through the control thread, and it counts before the send.

**Review.** Bills were exact to the byte through some 80 imports in 25 s that replaced the groups, and changed caps, shadow settings and ceilings under load, with one thread and three. A loss behind a ceiling counted twice in `explain`, which is [fixed](explain-blames-wrongly.md).

**Review.** Both first reproductions pass. A reading of each way in which a packet passes found none that is left out or counted twice.
