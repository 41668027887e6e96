# A version from before a recovery passed for binding

**Found by** reading. It was reproduced in a unit test, and not on a running region.

**How it would show.** After a start with `--trust-disk`, an operator applies a block that the old disk already has. The
write changes nothing, and answers with the group's old version. `--wait` then reports success, while a server still
enforces a later change that the recovery gave up.

**Cause.** `/v1/rollout` took any higher version on a server as proof of the lower one.

**Fix.** A server must also have reached the stretch of versions that the region is in.

**Test.** `Rollout.AServerWithChangesThatARecoveryGaveUp*`.
