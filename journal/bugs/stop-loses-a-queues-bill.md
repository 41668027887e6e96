# A reload lost a bridge's backlog, and a stop its bill

**Found by** the second tester of routers (a model).

**How it showed.** With 1 s of queue on a bridge, a reload stopped traffic for 0.98 s. After a stop, up to 43 KB left unbilled. No release had this.

**Cause.** Those packets are billed after the queue. The new program did not know their notes, and the old one billed after its last reading.

**Fix.** A new daemon copies the last one's records, unless that is of another release. A stopped server drops what comes out later.

**Test.** `Queues.test_a_bridges_backlog_outlasts_a_reload_*`. The tester's reload then stopped traffic for 0.03 s.

That test once saw a bill of 176,400 bytes for 95,200. It had closed its receiver while `htb` still waited out its last packet at the old rate, and the next daemon then sent and billed the backlog.
When that order was forced, the bill matched a counter on the far side exactly. The test now waits until the queue is empty.

**Cost.** 2.9 MB are copied for each core that has had packets before a queue.
