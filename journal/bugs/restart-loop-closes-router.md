# The manual's restart loop stopped an attached server for good

**Found by** the tester who followed the manual as a provider (a model).

**How it showed.** The loop named `tidegate-server@`, which conflicts with `tidegate-attached@` and lacks its capabilities.

**Cause.** The loop is older than attached servers.

**Fix.** It runs `systemctl try-restart` on both units, which restarts only the one that runs.

**Tests.** The tester's script, which reads the manual. The project has no test of it, as its tests run no systemd.

**Cost.** None.
