# `systemctl reload` succeeded whatever became of the new process

**Found by** the tester who followed the manual as a provider (a model).

**How it showed.** With a misspelt setting, the unit's `ExecReload=` line exited with 0, and the old process stayed.

**Cause.** It was `setsid --fork`, which returns at once.

**Fix.** `tidegate reload` starts the new process in the background, and waits until that has attached or ended. It forks twice, so that
systemd is the server's parent as before. The unit has no time limit for it, as a reload that systemd gave up on could still take over
later.

**Tests.** `test_attach_reload.py` runs the verb of the unit's line, and checks each exit code. systemd itself was not run.

**Cost.** `systemctl reload` takes as long as the loading.
