# A server that missed the replacement of every allocator never came back

**How it showed.** An independent tester cut a server off, replaced all three allocators, and mended the path. The server stayed `alone`.

**Cause.** It sent heartbeats only to the replicas of its own table, and nothing that its peers said carried a version.

**Fix.** A peer's answer to its reminders gives the peer's version and owner. If that owner is no replica of its own table, it fetches the missing changes from that peer, as headless servers do.

**Tried.** At first it fetched from any peer that was ahead, so leased servers fed every cut-off one. The auditor holds that they pass nothing on, and failed `storms` 9137389. The fix was narrowed, and the auditor left as it is.

**Test.** `ScriptedAbsence.*`. The tester's steps now end at 99% of the cap, in one run.

**What is left.** It needs one peer that it knows to be still in the fleet. Otherwise restart it with the present file: `ScriptedAbsence.KnownIssue*`. Reading the file again while it runs was not tried.

**Review.** Another tester added the new allocators under the old names, and the server again stayed away. The owner is now told by a digest of its name and address (`PeerWatch.AnOwnerUnderAKnownName*`).
