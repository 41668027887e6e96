# A reserve outlived its queue, and each new owner renewed it

**Found by** the tester of the fixes to caps (a model). It came with [the fix for restarts](restart-forgets-a-backlog.md).

**How it showed.** A relay had a queue for a second, and was cut off for 2 s, in which the queue emptied. A full cap then stayed at 71% for 10 s, and for as long as its owner changed every 6 s.

**Cause.** The owner guessed that a greeting without a backlog came from a new process. A new owner also dropped the end of each reserve that it inherited, and gave it another 10 s.

**Fix.** A process takes a mark from its clock at its first backlog. From level 2 it sends that with its reserves and greetings. Owners keep and hand on reserves by server and mark, and only the same mark ends an orphan early. A notice says whether the end is fixed, and a successor keeps such an end.

**Tests.** `Reserves.EndWhenAProcessReturns*`, `Reserves.AreNotProlonged*`.

**Cost.** Five bytes in those messages, and none from a process that never had a backlog. At level 1 there are no marks, so a restart ends a reserve, as in 0.4.0.
