# A packet that waited for two caps overtook those that waited for one

**Found by** the row `floating_address_and_bridge_with_a_queue`, which failed once.

**How it showed.** Packet 1,689 arrived before 1,655 to 1,672.

**Cause.** After destination NAT, a flow's packets first wait for their destination alone. The first to wait for both caps is in another line at the daemon.

**Fix.** A packet follows those that wait for its destination. One that has come in unpaid under a starved cap is dropped until they are back.

**Test.** `BetweenMembers.test_packets_keep_their_order_as_they_begin_to_wait_*` shows it by chance. With 20 rounds it failed three runs of three before, and none of three after. CI plays four rounds.
