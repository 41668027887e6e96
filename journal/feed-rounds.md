# The feed's cost in a large region

**Problem.** With 1,000 servers on 16 machines, each allocator's lease thread was at 90% of a core under 1,070 small writes a second, and at 95% for the 50 s of an import of 300,000 groups.

| cause | change |
| --- | --- |
| A round every 20 ms costs an answer and a request for each server: 33,000 TCP messages a second for 333 servers | The gap is 400 µs for each server of a replica, from 20 to 150 ms. That makes 5,000 |
| A server that waited 30 ms for its round asked another replica, and then got both answers | Its patience grows with the gap |
| An import's bytes go to every server | Deltas longer than a packet are compressed with zstd. The transport keeps the result, so servers that are in step share one compression, and the simulator's runs do not change |

Measured with one allocator and 200 servers on three cores, one run each. Those cores were starved, and about 1,000 leases were lost in every run, so trust the bytes more than the times.

| | import of 30,000 groups: sent | lease thread | wall time | small writes taken in 4 s |
| --- | --- | --- | --- | --- |
| before | 233 MB | 3.1 s | 10.2 s | 2,139 |
| compression, and a gap of 60 ms | 95 MB | 1.8 s | 6.1 s | 4,247 |
| compression, a gap of 80 ms, and the patience | 94 MB | 1.6 s | 5.6 s | 3,409 |

A thread for the feed was not tried. The profile under small writes is now flat, with 44% in the kernel.

[On the 16 machines](shards-on-separate-machines.md), the allocators then took all of 2,000 writes a second, with their lease threads at 50 to 80%. The import took about as long as before.
