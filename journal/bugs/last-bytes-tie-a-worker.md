# A worker's last bytes tied it to a closed bucket

**How it showed.** Above 8 Gbps, after a slice had moved away and back, one worker dropped all of a group's packets: 0 of 48 Gbps on a slice of 100.

**Cause.** `WorkerCredit::settle()` rounded the cost of the last few bytes of credit down to 0 ns. The bucket then closed with nothing open, so nobody was recalled.
The loan still had bytes, so it kept the closed bucket's generation, and every later draw failed.

**Fix.** Credit that is left always keeps at least 1 ns open.

**Tests.** `node_test NeverHolds/LastBytes.*`.

**Cost.** None.

**Not chosen.** Rounding every remainder up. At high rates that puts off the payment for short packets, and a recall would then forgive it.

**Review.** Both tests fail without the fix. `WorkerCredit::trim()`, which also splits a loan, rounds in the same way.
