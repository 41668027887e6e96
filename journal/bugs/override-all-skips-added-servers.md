# `override --all` skipped a server that had been added

**Found by** the tester of the operator's tools (a model). 0.4.0 has it too.

**How it showed.** A server was added as the manual said, by its own region file alone. On another machine, `override clear --all` exited with 0, and that server went on at four times the cap.

**Cause.** `--all` took the file's list, and nothing compared that with the roster.

**Fix.** Each server's answer lists its roster. The command names the servers of the newest that its file lacks, and exits with 1. The manual says to add a server to every file.

**Test.** `Outage.AnOverrideOfAllServersNames*`.

**Not built.** To call such a server all the same: the roster does not hold its health port. Servers of 0.4.0 list no roster.
