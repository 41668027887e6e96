# A leader that could not save lost its events

**Found by** the tester who checked a record of requests against the promises (a model). 0.4.0 has it too.

**How it showed.** A follower and most servers were down for 15 s, or both followers' disks were full. Nodes that died meanwhile got no event, or one with a wrong time.

**Cause.** Events were held only while there was no leader. A leader compared the nodes' present state with the log once it could save again.

**Fix.** Every report is now written against the held events, and saved from there. There is no second path.

**Test.** `Events.SoIsWhatHappensWhileTheLeaderCannotSave`.
