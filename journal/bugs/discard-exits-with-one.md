# `foreign-usage discard` exited with 1 after it had deleted the usage

**Found by** a second tester of the operator's tools (a model).

**How it showed.** With its output on a full disk.

**Cause.** It printed by the function for commands that change nothing.

**Fix.** There is only one such function now: see [saved-import-exits-with-one](saved-import-exits-with-one.md).

**Tests.** `tests/admin/test_exit_codes.py` covers the mechanism, and the finder's script this command.

**Cost.** None.
