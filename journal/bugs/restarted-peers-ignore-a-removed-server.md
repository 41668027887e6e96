# restarted-peers-ignore-a-removed-server: peers that had restarted could not tell a server of its removal

0.4.0 has it too.

**Found by** the tester of the fixes to leases (a model).

**How it showed.** Under `even-shares`, a server was cut off and removed. The others restarted with files that lack it. It then reached them, but no allocator, and went on forwarding: a strict cap carried 116%. It stops once it reaches an allocator.

**Cause.** Peers [answer its roll calls](forgotten-server-forwards-for-good.md), but after a restart they have no address for it.

**Fix.** From level 2, a server that follows the policy quotes its address in its roll calls, as a heartbeat does. A peer takes that only for a server outside its roster.
To answer to the datagram's source would not do: anybody can repeat a datagram.

**Test.** `RemovedWhileCutOff.OrOnlyPeersThatHaveRestarted`. The tester's steps gave 99%, in one run.

**Cost.** About 20 bytes in each of 50 datagrams a second, while the policy is in use.
