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

## What a write costs

On those machines, 2,000 writes a second seemed to raise the shortfall from 3.5% to 14%. But one host was starved in that run. A later pair gave 0.8% without writes and 1.2% with them and 15 million members.

Counted with 48 real servers behind a link of 1,500-byte packets, with no traffic, while 2,000 caps changed each second. One run:

| added by each write | |
| --- | --- |
| TCP segments from all allocators to the servers; back | 2.2; 2.0. They follow the rounds, not the writes: about two each way for each server and round |
| Datagrams, each way | 0.25 |
| Each allocator's main thread | 70 to 85 µs, of which 45% is the kernel |
| Each server's control thread | 8 µs |

A quarter of a server's time was the heap's. It parsed all deltas of a round before it applied the first, so each took memory that was not in the cache. A server that is current now parses each as it applies it, and copies it twice less.
That saves 17% of a write's cost there, with both builds running side by side. The three tables that hold a group's limits take 11% of the thread, in cache misses.

On starved cores, with 150 servers, writes doubled the datagrams, to 10,000 a second each way. By the code these go to the witnesses, whom the leader asks whenever a replica is 10 ms late, up to 10,000 times a second.
Asking less often would slow every write while one disk is slow, so that stays.
