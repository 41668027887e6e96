# restarted-peers-ignore-a-removed-server: peers that had restarted could not tell a server of its removal

Open. 0.4.0 has it too.

**Found by** the tester of the fixes to leases (a model).

**How it showed.** Under `even-shares`, a server was cut off and removed. The others restarted with files that lack it. It then reached them, but no allocator, and went on forwarding: a strict cap carried 116%. It stops once it reaches an allocator.

**Cause.** Peers [answer its roll calls](forgotten-server-forwards-for-good.md), but after a restart they have no address for it.

| option | verdict |
| --- | --- |
| Answer to the datagram's source | No. Anybody can repeat a datagram, so `Routes` never takes an address from there |
| Quote the address in the roll call, as a heartbeat does | It should work. It changes a message, and has not been tried |

**Test.** `RemovedWhileCutOff.KnownIssueOrOnlyPeersThatHaveRestarted`.
