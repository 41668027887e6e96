# A saved import exited with 1, "nothing changed"

**Found by** the tester of clients (a model).

**How it showed.** With its standard error on a full disk, an import of 200,000 groups was made and exited with 1.

**Cause.** Its line of progress threw an exception, and every exception became 1. So did a failure to print an error that should have been
3.

**Fix.** A command now keeps one fact: whether its client has had a write succeed. From then on any failure or exception exits with 4 and
says that the change is saved, so `print_saved()` is gone. Nothing that goes to standard error can end a command.

**Tests.** `tests/admin/test_exit_codes.py` fails each request and each output of the writing commands in turn.

**Cost.** None.
