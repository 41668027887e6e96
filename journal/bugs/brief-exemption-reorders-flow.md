# Packets that waited throughout a brief exemption arrived after it

**Found by** a loop that was written for [another bug](change-of-cap-races-a-release.md).

**How it showed.** A flooded member's peer was exempt for 0.2 s. Hundreds of packets from before then arrived behind those that had passed meanwhile.

**Cause.** The daemon asked whether a packet was exempt only at its turn, and the exemption was over by then.

**Fix.** After each change, while any group is exempt, it drops the waiting packets that are.

**Test.** `test_packets_that_wait_throughout_a_brief_exemption_*` in `tests/network/test_attach_order.py`.

**Cost.** One look-up for each waiting packet at such a change. It was not timed.

**Open.** If the thread that has the packets is held up both as the exemption begins and as it ends, it sees neither: `test_known_issue_nor_if_their_thread_is_held_up_throughout`. By reading, so it is with a move to another group and back. No packet waits for over 300 ms, so both changes must come within that time.

**What was tried.** Only reasoning. The kernel could note that it has passed a waiting packet, as it does for [an override](forward-all-overtakes-held-packets.md). But it knows flows only by a hash, so an exempt flow could then have all the waiting packets of another dropped.
