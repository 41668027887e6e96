# A flood to a blocked member's floating address used up its sender's cap

**Found by** the tester of routers (a model). Release 0.4.0 has it.

**How it showed.** Beside that flood, the sender's other flow got 2.2 of its 8 Mbps under a cap of 20.

**Cause.** The entry goes by the destination before NAT, which is no member. So those packets waited and paid there, and were refused at the exit.

**Fix.** A destination that drops a paid packet marks its flow, which then waits at the exit, for both caps at once. The other flow now gets 7.4 Mbps. It gets 7.5 without NAT.

**Test.** `BetweenMembers.test_a_flood_to_a_blocked_members_floating_address_*`.

**Cost.** None in memory. A packet that finds room at the entry still pays there.
