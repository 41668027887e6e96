# wire-unit-is-killed: `tidegate-wire@` could never start under systemd

**How it showed.** The packages were installed on a fresh Debian 12 in an emulator. The unit died of SIGSYS at each start, and removing
`tidegate-wire` left it running. Once it could start, the first restart after a crash failed.

**Cause.** One of DPDK's drivers calls `iopl()` as it loads, which the unit's filter did not allow. The package had no `prerm`.
libxdp had nowhere to take the lock that it needs to reuse a crashed server's program.

**Fix.** The filter allows the call, which still fails for lack of `CAP_SYS_RAWIO`. The package stops its units, and the unit has a
`/run/xdp` of its own.

**Test.** `test_the_unit_allows_every_system_call_of_a_start`, which failed without it. The other two were checked only in the emulator.
