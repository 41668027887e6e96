# An election misdated the end of a condition

**Found by** the tester of clients (a model). 0.4.0 has it too.

**How it showed.** A cap eased at 3 s, and the leader restarted at 13 s. `cap_eased` said 7 s.

**Cause.** The new leader looked back 8 s, and took the first of those for the condition's last.

**Fix.** It also revisits the 10 s before those.

**Test.** `Conditions.ANewLeaderDatesAnEnd*`.
