# A stopped standby kept a dead server's router dark

**How it showed.** A standby got `SIGSTOP`, and its server `SIGKILL` 0.1 s later. Nothing was forwarded, and a new start said "s0 is running on this machine".

**Cause.** Only the server replaces a standby that stands still, after 3 s. The stopped one kept its TAPs and the server's sockets, and their parent waited for it. Under systemd, the watchdog should have ended that after 30 s.

**Fix.** When the serving process ends, the parent sends its other children `SIGCONT`. The standby then takes over as usual.

**Not taken.** The parent could kill a standby that has not taken over in time. But one that is still loading needs an unknown time, and without a supervisor nothing would follow it. One that is held by a debugger or a frozen cgroup is still left to the watchdog.

**Test.** `test_a_stopped_one_is_woken_when_the_server_dies`.
