# `keep-slices` begins with half a second at cap ÷ N

**Open.** A server's slices end with its short lease, and the policy begins only when the long one ends. An owner gives a silent server's slice away after 170 ms, so keeping it
through that time [would pass a cap twice over at every stall](../outage-policy.md).

**Test.** `KeepSlices.KnownIssueBeginWithoutADip`.
