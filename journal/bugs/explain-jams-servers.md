# explain-jams-servers

**How it showed.** A server had 30,000 busy groups, and 90 callers asked `explain` about two minutes for 25 s. For minutes afterwards `/metrics` did not answer and bills had a gap. A planned stop took 33 s. With a window of five minutes it took over 90 s, so a service manager would kill it, and usage was lost.

**Cause.** Questions, samples and the stop shared one queue, in order of arrival. An asker repeats a question every 250 ms, and the server remembered only each allocator's last call, so it worked out every repeat, long after the asker had given up.

**Fix.** `telemetry/reader_queue` holds every question that only serves a reader. The monitor's thread works on it when no other task waits. A question is worked out once, and dropped when its asker's timeout has passed, even half done. History is read 128 seconds at a time, so an hour's question holds up a sample no longer than two minutes' does. Allocators use the same queue, and put answers together in their spare time too. Their limit of 32 calls was shared with bills; `explain` now has its own.

In the same scene with two minutes, `/metrics` then answered, the bill had no gap, and the stop took 1.3 s.

**Choices,** by reasoning and not by measurement:

| option | why not |
| --- | --- |
| Oldest first, with a deadline | Under overload every question reaches the head just before its deadline, and none is answered in time |
| Let a newer question interrupt a long one | With many long ones, none ends |
| A second thread for readers | The file is locked to one connection, so that a full disk cannot fault shared memory |

**Tests.** `ReaderQueueTest.*`, `DetailReaderTest.*` and `Readers.*` in `telemetry_test`.
