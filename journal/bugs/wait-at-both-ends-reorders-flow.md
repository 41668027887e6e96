# A flow that waited at the entry and at the exit was reordered

**Found by** `test_a_packet_that_has_waited_for_arp_is_not_overtaken`, which failed now and then.

**How it showed.** Old and new packets arrived in turns: 1056, 1120, 1121, 1057, 1122, 1058. Two loops of the test each failed within 20 s.

**Cause.** Since [packets-past-the-exit-skip-the-cap](packets-past-the-exit-skip-the-cap.md), a flow whose first packets wait unpaid for ARP has its later ones wait at the entry. The program knew only where the *last* packet had been taken out. Once the first ones reached the exit, new packets went straight there, while those from the entry had to go round again behind them.

**Fix.** Each flow counts its packets at the daemon by where they were taken out. While it has both kinds, the daemon keeps its new packets until those from the entry are back.

**Test.** `BetweenMembers.test_packets_keep_their_order_when_the_first_have_waited_for_arp` fails every time without it. The old test then passed 60 rounds.

**Cost.** It keeps at most 256 of a flow, and drops the rest.

**What was tried.** I first suspected the TAP's qdisc. Its counters showed no backlog.
