# A new machine under an old name put gaps into the past

**How it showed.** Two independent testers drained and removed a server, and later added an empty machine under its name. All the time between became a gap, in closed intervals too. The bytes were right.

**Cause.** An account has one beginning, and a server in the roster owes every second since.

**Fix.** When a name returns, the leader books the time in which it saw the roster without it as idle, and the other books learn that within 30 s. A replica that was away cannot tell when the server came back, and books nothing.

**Second fix.** Two false gaps were left.

- A machine that started a second or more before its addition made the whole absence a gap again: 21 s on real processes, and a month if the name had been free for a month. It urged the replicas to book its start, which stretched the old tenure up to then. A book now leaves a removed server's later statements until the name is back, unless they hold bytes.
- The new machine's first second was doubted, as that of any empty disk. That is needless after a drain. A lost run lies in the time from the addition to this start, which is a gap anyway, and that time includes 2 s in which the server had no lease.

**Tests.** `ReusedNameTest.*` in `telemetry_test`. The tester's script ends with no gap, also when the machine starts 10 s early.

**Cost.** One write for each interval of the absence.

**A late start.** If the machine started after its addition, the time between stayed a gap, which is false when no disk was lost.

**Tried and failed.** A book trusted the first statement after the addition, and booked the time before it as idle. The expected failure then passed, and `ReusedNameTest.AFirstRunThatOnlyOtherReplicasHeard*` failed: a replica that was away for an earlier run on a lost disk billed too little with no gap.
That replica gets the same messages in both cases, so no rule can give it a gap in only one.
The change would trade a false gap for a hidden loss, and was undone.

**Third fix.** One book cannot tell the two apart, but all books together can. The leader that saw the addition stores the wait (`LateStarts`). Once every replica has booked the machine's start, it compares its book with all of them.
If none has a second of the wait on record or doubts the start, the wait is booked as idle. While a replica is away the gap stays, and it stays for good if no leader saw the addition or that leader loses its disk first.
A run in that wait that no node heard, on a disk that is then lost, leaves no gap, as under a new name. `ReusedNameTest.OneThatStartsLater*` and `ALateStartIsAGapUntil*` are the tests, and `AFirstRunThatOnlyOtherReplicasHeard*` now also brings the other replicas back.

**Fourth fix.** Only the leader noted that the roster lacked the name, so the gap stayed if it failed during the addition. Now every replica does that hears the leader and is not behind it. What it knows may be a second old, which is within the 2 s in which a new server has no lease. `ReusedNameTest.NorIfAnyOneReplicaFails*` is the test.
