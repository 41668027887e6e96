# Another program in front skips the caps

**Found by** the known issues of 0.4.0.

**How it showed.** With the daemon paused, a program that accepted every packet was attached before the server's. Twice the cap passed, unbilled.

**Cause.** Only the daemon can put its program first again.

**Fix.** While the daemon stands still, the exits drop what the entry would not have passed: a member's packet that has come in at an attached device and has no note, and after a second any such packet.

A running daemon may wait long for the kernel's lock: on busy cores, `Setup.test_caps_what_a_program_in_front_*` once had 110%. So a routed packet of a member's that has no note now pays at its exit, if the entry has seen no packet for a whole tick.

**Tests.** `Leaks.test_drops_what_an_incoming_program_in_front_accepts_*`, and `test_caps_what_an_incoming_*`.

**Cost.** An exit reads the clock for each such packet. In a pause it goes by the addresses after NAT.

**What failed.** At first this stopped a router a second after a handover, which `Reload.test_the_last_release_hands_over_*` showed. The old daemon had left its exit program on its successor's TAPs. I first blamed busy cores.

**Open.** Nothing comes after an outgoing program: `test_known_issue_caps_what_a_program_in_front_*`. A running daemon still takes some milliseconds, which are a gap: on that side, behind NAT, across a bridge, or if the other program accepts only some packets. The exits leave alone a device that has others stacked on it, as packets that are billed already pass there without a note.

**What was weighed.** After an orderly stop, the barrier stops routed packets. For a crash or a pause, the daemon's own packets could keep an entry in an nftables set alive, with no lock and no call of `nft`. That was not built. It could close only after a second, by when the unit is starting the next daemon, and every router would pay a look-up for each packet.
