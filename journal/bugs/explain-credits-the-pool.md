# `explain` said that a slice's traffic came from the pool

**How it showed.** It gave 9 Gbps from the pool for a second that a slice of the whole cap had carried.

**Cause.** A server recorded its slice as each second ended, and `explain` calls the pool's whatever passed beyond that. A cut
just before the end made that nearly everything.

**Fix.** The server records the second's mean slice. The meter lets no more through than that is worth, so the rest was the
pool's. The pool may have paid for more, if the slice also lay idle. No format changes.

**Test.** `FastTcp.UsageHasTheMeanSlice*`.
