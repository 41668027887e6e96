# A backup to `/dev/stdout` could not be restored

**Found by** the tester of clients and tools (a model).

**How it showed.** `tidegate backup /dev/stdout | gzip` exited with 0, and `restore` refused the result. An export got a last row that was no group. 0.4.0 does so too.

**Cause.** The command printed its summary into the same pipe.

**Fix.** A file that is the standard output is taken as `-`.

**Test.** `Slips.ABackupToStandardOutputByItsNameIsWhole`.

**Cost.** None.
