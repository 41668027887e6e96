# A data plane whose clock read over 2.3e18 crashed

**How it showed.** An independent tester gave the library a `clock_ns` that counts from 1900. The process got SIGSEGV just after it opened a server. Unix time reaches that value in 2038.

**Cause.** The library added the reading to its own origin, and the sum lay beyond the instant that stands for "never".

**Fix.** It counts from the clock's first reading. A deadline that does not fit in 64 bits is returned as the nearest that does.

**Test.** `Workers.ShareACapOnTheDataPlanesOwnClock`, whose clock now starts at 8e18. It crashes without the fix.
