# A rolling restart merged two episodes of a cap

**Found by** the tester who checked a record against the promises (a model). No release had it.

**How it showed.** A cap was full twice, 16 s apart. In between, an idle server was stopped in order for 3 s, and the leader restarted. The log had one episode.

**Cause.** A new leader [lets a condition go on](new-leader-ends-a-full-cap.md) through seconds in which a missing server may have run. It judged that by the server's latest state alone, so the time of a planned stop counted as soon as the server was back.

**Fix.** Seconds that the book holds as idle, and does not doubt, hide nothing.

**Test.** `NewLeader.KeepsApartEpisodesBetweenWhichAServerWasStopped*`, and the tester's script. In two runs of its random faults, merged episodes fell from 11 to 4, all of which span a server's crash.

**Cost.** A sweep of a booked second that lacks a server reads that interval's coverage.
