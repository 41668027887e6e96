# A stuck disk made a server's rates false

**Found by** the tester who checked clients' records (a model).

**How it showed.** A server's file system was frozen for 9 s, while a cap was cut from 100 to 10 Mbps. `/v1/rates` then listed 49 Mbps under that cap, as complete. The same once gave a false `provider_drops`.

**Cause.** The thread that writes the file also takes the samples, so one late sample was spread over all those seconds. Rates ignored the mark of that, and the next second, of which the sample had taken a part, had no mark.

**Fix.** The thread that already took the sample at an interval's end now takes any that is 20 ms overdue, for the first 10 s. Those carry the roster too, as their seconds now count as proof of it. Seconds that still share a sample, and the one after them, are named as missing.

**Tests.** `*BrieflyStuckDisk*` and `Rates.SoDoSecondsThatShareOneLateSample`.

**Cost.** Up to ten samples wait in memory while a disk is stuck.
