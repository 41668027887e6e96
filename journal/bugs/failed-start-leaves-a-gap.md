# A start that failed left a gap

**Found by** the tester of clients (a model). 0.4.0 has it too.

**How it showed.** A server stopped in order, failed to start because its health port was taken, and then started. Its whole downtime stayed a gap.

**Cause.** The monitor's thread marked the disk as running while the start went on, so the failure looked like a crash.

**Fix.** The monitor opens its file only once the node's loop has turned, which is after every step of a start that can fail.

**Test.** `ServerMonitor.LeavesNoMarkIfItsNodeNeverRuns`.
