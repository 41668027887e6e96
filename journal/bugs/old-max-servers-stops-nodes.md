# A region file with an old `max_servers` stopped every node at its next start

**Found by** the tester of the operator's tools (a model).

**How it showed.** After `fleet limits --max-servers` and growth, each node exited with 2, which its unit does not retry.

**Cause.** Every node checked the file's limit against the file's servers, though only a founder uses it. `tolerated_dead` was checked
against it in the same way, even when it was left out.

**Fix.** Only `founding_region()` compares them. Other nodes log the warning that the manual promises.

**Tests.** `RegionFile.OnlyAFoundersMustHaveRoomForItsServers`.

**Cost.** None.
