# A planned stop on a stuck disk lost usage

**How it showed.** An independent tester froze a server's file system, sent it traffic and SIGTERM, and thawed it 8 s later. The server exited with 0, and 400,000 bytes were not billed, with a gap, in 2 runs of 2.

**Cause.** The monitor's thread asked the node's thread for the last sample. The node waits a second for that and then stops. The process did wait for the disk, but when the monitor came back, no thread was left to answer it.

**Fix.** The node's thread takes the last sample unasked, and queues it for the monitor, which writes it before it ends.

**Test.** `BadDisk.AServerThatIsStoppedWhileItsDiskIsStuck*` in `monitor_test`. Without the fix it bills 0 of 251,250 bytes.

**Cost.** One copy of the roster at each stop. Those bytes reach the replicas only when the server is back. If it is killed before the disk returns, they are lost, with a gap.
