# Draining and stopping a server on a stuck disk lost its usage

**How it showed.** An independent tester drained a server whose disk had stalled, and stopped it. The disk came back 3 s later, and the server exited with 0. Its 3,620,000 bytes stayed a gap, as a drained server does not return.

**Cause.** The process waited for the disk, but the node's thread gave up after a second. The last statements reached the file, and no thread was left to send them.

**Fix.** The node's thread has no time limit any more. It runs until the monitor has its disk back, and has then waited up to 500 ms for the replicas.

**Test.** `BadDisk.NorDoesOneThatIsDrainedFirst` in `monitor_test`, which fails without the fix.

**Cost.** On a stuck disk, `tidegate_has_left()` stays false for as long as `tidegate_close()` used to block.
