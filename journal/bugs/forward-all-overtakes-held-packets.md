# Packets that waited were overtaken when `forward-all` began

**Found by** the tester of routers (a model).

**How it showed.** After a pause of the daemon, packet 179 arrived behind 2,328.

**Cause.** An open server passes each packet without looking for earlier ones.

**Fix.** A router notes when it has done that, and drops the packets that were at the daemon by then. Relays and the library had the same fault. A worker now notes it in each line that a packet goes past.

**Test.** `Operations.test_packets_that_wait_are_not_overtaken_when_an_override_begins` and `Regrouping.NoHeldPacketFollowsThoseThatAnOverrideHasPassed`. The tester's script was lost.

**Cost.** Those packets are lost. Following them instead would stop a flow for as long as the daemon is dead.
