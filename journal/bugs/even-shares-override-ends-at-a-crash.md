# The override `even-shares` ends when an attached server crashes

**Found by** the tester of routers (a model).

**How it showed.** The router stopped, though the manual said that an override outlasts a crash.

**Cause.** Only the daemon can hold packets to a share. The kernel by itself can only pass all of them.

**Still open** without a standby, which keeps the override. The manual now says so of `forward-all` and a trial alone.

**Test.** `Operations.test_known_issue_even_shares_outlast_a_crash`.

**What was tried.** Only reasoning. The kernel would need a policer of its own for caps without a lane.
