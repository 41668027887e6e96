# A server that was added during writes might never load its table

**How it showed.** An independent tester started a server, and added it 1.5 s later, to a region of 300,000 members that took 20 writes a second. In 2 of 11 additions it stayed `starting` for as long as the writes lasted.

**Cause.** No replica can answer a server before it is added, so it also asks peers. A peer copies its live table and starts over at each change, and every chunk counted as progress, so the server never went back to a replica.

**Fix.** When a change overtakes a peer's copy, the server asks the replicas again, whose snapshots stand still. If none answers, it returns to the peers as before.

**Test.** `Feed.ACopyThatChangesKeepOvertakingIsLeftForAReplicasSnapshot`.

**Cost.** A server that reaches only peers waits about 0.4 s more after each such change.

## A server that reaches only peers

It could not load while changes came faster than a copy took.

**Fix.** From level 2, a change that comes during a copy waits while the lender reads all its chunks into memory, two each millisecond. The last chunk brings the changes since, so the peer still gets the very version that the lender goes by.
A lender that would be out of date within 500 ms holds nothing back.

**Tests.** `Feed.PeersGiveATableThough*`, which was an expected failure, `Feed.AnOvertakenCopyIsTrue*` and `Feed.ALenderThatIsNearlyOutOfDate*`.

**Cost.** One change binds that lender up to 500 ms later, and it keeps the chunks until 5 s after the last has gone.

**Not built.** Replaying the changes over a copy of a moving table: a scan can miss entries when the table is resized.

**More changes than its log holds.** The lender took them from its log of 1 MiB, so a copy failed if more came during each. A larger log is no way out, as a message holds 4 MiB. It now adds each change to the kept chunks as it applies it, and begins a further chunk at each MiB.
`Feed.PeersGiveATableThoughMoreChanges*` was an expected failure.

**What is left.** A lender keeps 16 MiB of changes for a copy, as a replica does, so one still fails if more come during each: `Feed.KnownIssuePeersGiveNoTable*`.
A link that other traffic keeps full now has [a second way](changes-need-tcp.md), which resumes where TCP starts over.
It helps little. A table of 50,000 members took this long over 10 Mbps, in one run each:

| other traffic | before | after |
| --- | --- | --- |
| 100% of the link | 10 s | 13 s |
| 110% | over 40 s | 28 s |
| 150% | over 40 s | over 40 s |
