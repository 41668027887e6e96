# A revoked token stayed in force on a slow mount

**Found by** the tester of recent fixes (a model).

**How it showed.** Each `stat` of the token file took 1.2 s. A removed token went on writing, and `status` said Healthy.

**Cause.** It came with [the fix for hung mounts](revoked-token-outlives-a-dead-mount.md). A look that outlasted its second was thrown away, and as it did end, it was not reported as a hang either.

**Fix.** What a late look saw is used at the next call. The certificate shares that code.

**Test.** `WatchedFile.IsFollowedThoughEveryLookEndsLate`, and the tester's script.

**Cost.** On such a mount, a change binds only once a look has ended, so calls during that look still go by the old tokens.
