# `fleet limits` exited with 0 though its change was called off

**Found by** the tester of zones (a model).

**How it showed.** Another terminal set the old limits while it waited.

**Cause.** Any status with no change under way counted as complete.

**Fix.** It compares the limits in force with those that it asked for, and otherwise exits with 1.

**Tests.** `test_limits_that_are_called_off` in `tests/admin/test_exit_codes.py`.

**Cost.** None.
