# Open: a cap with room drops a little beside a full cap that sends to it

**Found by** the tester of the latest fixes (a model).

**How it shows.** A cap of 100 Mbps got 70 in trains, and 10 from a full cap through the same server. Of 500,000 packets of the trains, three
runs lost 414 to 988. Release 0.4.0 lost 111 and 183.

**Likely cause.** That server [gets no advance](advance-starves-the-other-cap.md), so all its packets need tokens. Nobody has bisected it.

**Why it stays.** With the advance, the full cap had seconds of 73%. A server's report does not say how much of its demand pays a full cap.

**Test.** `CapWithRoom.KnownIssue*`.
