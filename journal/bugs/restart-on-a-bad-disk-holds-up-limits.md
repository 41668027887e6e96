# restart-on-a-bad-disk-holds-up-limits: a server that restarted on a read-only disk held up a change of limits

**Found by** the tester of the fixes to leases (a model).

**How it showed.** A server's disk turned read-only in an outage, and the server was restarted afterwards. `fleet limits` never finished.

**Cause.** An outage record [counts as clear](full-disk-holds-up-limits.md) once its copy in memory is gone, if the process has seen that memory work. One that began after the outage had never put anything there.

**Fix.** Before it clears the copy of an earlier process's record, it stores a number that no record holds, and reads that back.

**Test.** `OutageRestarts.NorDoesItOnceItsServerHasRestarted`.

**Cost.** None.
