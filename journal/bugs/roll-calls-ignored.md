# roll-calls-ignored: a replica that had missed the owner for an hour never followed it again

**How it showed.** The replica canvassed every 10 ms, and would have supported any challenger, until the next ballot.

**Cause.** It took a roll call whose stamp was over an hour after the last for a replay.

**Fix.** One process makes all of a ballot's stamps, so they are compared by the sign of their difference (`Stamper::is_later`).

**Test.** `LongRun.AReplicaFollowsAnOwnerThatItHasNotHeardForOverAnHour`.

**Cost.** None.

**Review.** The test fails without the fix. The other comparisons of stamps were read again, and none is wrong.
