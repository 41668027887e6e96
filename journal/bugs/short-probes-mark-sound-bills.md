# Answers to short probes marked sound bills

**Found by** the tester of the fixes of bills (a model).

**How it showed.** With no packet lost, 22 to 29 of 30 seconds were a gap, behind a filter or a shaper that favoured short probes. No release had it.

**Cause.** A relay had begun to take answers to short probes alone for a narrow link that says nothing. They prove no such thing.

**Fix.** That is undone, with its test. A narrow link that sends an ICMP error still makes a gap.

**Test.** `test_a_firewall_that_passes_only_short_probes_*` in `tests/network`.

**Cost.** A silent narrow link's drops are billed with no gap again, as in 0.4.0. We judged a gap in every second of every customer to be worse.

**What failed.** We first counted such answers only from a next hop that had once answered a full probe. All three of the tester's scenes still failed, as they begin after the relay's start.
