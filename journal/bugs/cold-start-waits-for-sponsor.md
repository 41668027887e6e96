# A cold start waited five minutes for a sponsor

**How it showed.** An independent tester shut a region down zone by zone, and started every server and two of the three allocators. Nothing was forwarded for 316 s. Release 0.2.0 was back in 2 s.

**Cause.** The second allocator to stop [left word](restart-after-zone-loss.md) with the third, as it would before a restart. Its next process may not vote while that word could still be believed, and cannot tell a dead sponsor from one that is cut off.

**Fix.** The word can be revoked. A process that awaits its sponsor goes on once every witness has synced its fence. In return, a word is believed only together with one witness that has kept running and has seen no fence since.

**Tests.** `OrderlyStopTest.AColdStartWithEveryServer*`, and `ACopyOfTheDiskIsNotBelievedOnceTheWordIsRevoked` for the new rule. The tester's steps now reach the floor in 2.0 s, in one run.
`TheNextProcessSavesNothing*` now keeps one witness from the process as well as the sponsor, since with all of them it may go on. `ACopyOfTheDiskIsNotBelievedOnceAProcessHasRun` heals the zone after that process has started, not before.

**Cost.** An orderly restart without witnesses needs one server that has not restarted too.

**What is left.** A cold start that lacks the sponsor and any one witness still waits five minutes (`OrderlyStopTest.KnownIssue*`): that witness and the sponsor could be granting leases with a copy of the disk.
Asking for three quarters would need a quarter to bear out each word, which an orderly restart with fewer survivors would then lack. Not parting in a shutdown is no way out: a replica cannot tell one from a restart while a zone is down for maintenance.

**Review.** That argument holds for a witness that ran when the replica parted. One that had already stopped could be left out, if the replica saved with its word which servers it heard, and only those could bear the word out.
That changes what is stored, narrows the case without closing it, and was not built. The server that the test lacks did run then.

**Review.** The replica could save a number with its word instead: that so many witnesses may be missing from a revocation, as one more must bear the word out. A third of those that it heard would mend the test's case.
But an orderly restart beside fewer survivors would then stop traffic until the zone is back, where this wait ends after five minutes. So that was not built either.

**Tried: only the servers that it heard.** A prototype kept that set outside the disk. In the test's region, a cold start that lacked one of the five unheard servers then took under 5 s, and one that lacked any of the other three still waited.
It was left out. The set does not fit in the vote's column, so the log's file would change. By reading, the word would also have to name its set: an older copy of the disk holds another, and could have the word borne out by a server that the revocation left out.
A slip there renews leases by a cap from before a cut, where this wait takes two faults and ends by itself.
