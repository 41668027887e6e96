# `outage-policy` did not say that the policy was saved

**Found by** the tester of clients (a model).

**How it showed.** When the read that follows the write failed, it exited with 3 and "no allocator answered". `upgrade finish` had the same
flaw.

**Cause.** The last error was reported as the command's outcome.

**Fix.** See [saved-import-exits-with-one](saved-import-exits-with-one.md).

**Tests.** `tests/admin/test_exit_codes.py`.

**Cost.** None.
