# A removed exit program stayed away for a second

**Found by** the tester of routers (a model).

**How it showed.** At clsact, a script deleted the uplink's qdisc. A blocked member's translated packets then passed for up to a second, with a gap.

**Cause.** Those pay only at the exit, and the daemon looked at exits once a second.

**Fix.** It hears tc's notices. For tcx, which sends none, it also looks at one exit in turn every 4 ms.

**Left.** Packets pass for those milliseconds, or for up to a second at tcx among hundreds of devices.

**Test.** `Setup.test_soon_puts_back_an_exit_program_that_was_removed`.
