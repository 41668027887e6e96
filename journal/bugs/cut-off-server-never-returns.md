# A server that missed the replacement of every allocator never came back

**How it showed.** An independent tester cut a server off, replaced all three allocators, and mended the path. The server stayed `alone`.

**Cause.** It sent heartbeats only to the replicas of its own table, and nothing that its peers said carried a version.

**Fix.** A peer's answer to its reminders gives the peer's version and owner. If that owner is no replica of its own table, it fetches the missing changes from that peer, as headless servers do.

**Tried.** At first it fetched from any peer that was ahead, so leased servers fed every cut-off one. The auditor holds that they pass nothing on, and failed `storms` 9137389. The fix was narrowed, and the auditor left as it is.

**Test.** `ScriptedAbsence.*`. The tester's steps now end at 99% of the cap, in one run.

**Review.** Another tester added the new allocators under the old names, and the server again stayed away. The owner is now told by a digest of its name and address (`PeerWatch.AnOwnerUnderAKnownName*`).

## When no peer is left

The server then needed a restart, although the new allocators kept sending it reminders.

**Fix.** A server that is out of date asks any allocator for changes that has run for 2 s without hearing it. If it has no connection to one of that name, the request goes by datagram to where the reminder came from.
Heartbeats never go there, as the process may be one that was replaced: the address counts only once the changes name it.

**Tests.** `ScriptedAbsence.AServerThatKnowsNoNodeAnyMore*`, which was an expected failure, `WithoutTcp.AnAllocatorThatTheTableLacks*`, and `test_a_server_returns_when_*` in `tests/network`, which failed before.

**Cost.** Two requests a second from a server that hears an allocator which does not hear it.
