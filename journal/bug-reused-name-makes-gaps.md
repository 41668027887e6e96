# A new machine under an old name put gaps into the past

**How it showed.** Two independent testers drained and removed a server, and later added an empty machine under its name. All the time between became a gap, in closed intervals too. The bytes were right.

**Cause.** An account has one beginning, and a server in the roster owes every second since.

**Fix.** When a name returns, the leader books the time in which it saw the roster without it as idle, and the other books learn that within 30 s. A replica that was away cannot tell when the server came back, and books nothing.

**Tests.** `ReusedNameTest.*` in `telemetry_test`.

**Cost.** One write for each interval of the absence. The seconds from the addition to the end of the new machine's first second stay a gap, as it may have lost a disk in them.

**Open.** That gap is false when no disk was lost. A first start on an empty disk looks the same as a second one within that second, and [trusting it hid real losses](bug-gap-counts-too-few.md). `ReusedNameTest.KnownIssue*` is the expected failure.

**Ruled out.** A book could trust the first statement after the addition, as it does a new name's. But a replica that was away for an earlier run on a lost disk would then book that run as idle, the others would learn that, and idle seconds cannot be taken back.
That trades a false gap for a hidden loss.
