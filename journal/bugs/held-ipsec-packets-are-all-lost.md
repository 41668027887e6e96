# Packets out of IPsec were lost if they had to wait

**Found by** the tester of routers (a model), on Debian's Linux 6.12 in an emulator.

**How it showed.** A customer's IPsec ended at the router by a policy, and the inner address was the member. At twice the cap, 0 of 714 uploads arrived.

**Cause.** The decrypted packet comes in again, and waited there. A TAP removes the record of its decryption, so the policy dropped it as clear text.

**Fix.** A packet that has just been unwrapped pays at its exit, as a fragment does. In the same scene 357 arrive, and the bill is exact.

**Test.** `Tunnels.test_such_a_packet_of_an_inner_member_does_not_come_in_anew_*`, in which an attached VXLAN device stands in for IPsec.

**Cost.** Such packets are no longer dropped before the firewall.

**With a rule that sets the priority.** That erased the sign of the unwrapping, and 30 of 8,054 packets arrived. The entry now goes by `tc_index` too: `Tunnels.test_nor_if_a_rule_has_set_its_priority`.

**What is left.** A filter that accepts the packet erases that as well: `test_known_issue_an_inner_members_packets_may_wait_*`, on a kernel with IPsec. By reading, they still wait at the entry, and are lost, if the card or GRO has decrypted them, or if too many have not reached an exit beside other incoming filters.
