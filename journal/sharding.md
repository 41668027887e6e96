# One owner, many threads

> **Superseded** by [the core](core.md), which removed the threads that this page ships. The "desk" was the part of the owner that handed out tokens; [pools](../docs/developers/slices.md#tokens) do that now.

## The problem

Release 0.1.0 kept all accounts on the leader's one thread. With caps of 10 to 400 Mbps, the floor fell to 0% on 500 and 1,000 servers, and
`all-busy` lost 83% on 96. In both, a default slice is worth less than a packet, so nearly every packet asks for a token.

## Less work first

| change | commit | effect |
| --- | --- | --- |
| Frames as rows of varints; booked tokens wait for a frame | `2e30f94` | control traffic at peak from 3.4 to 2.0 MB/s, on real machines |
| A *till* pays a quiet cap's packets without an account, from 4% of the cap | `9bf4327` | nothing for `all-busy`: 250 ms of 4% of 1 Mbps is less than a packet |
| The till pays 25% | `45068d7` | `all-busy` laid over the peak workload, simulated: grants from 51,000 to 7,000 a second, and shortfall still 64% |
| The ration of asks is five times larger | the same | that shortfall falls to 0.14%. The ration was 128,000 a second, for 300,000 packets |
| A server on a tiny default slice reports only with its asks | the same | reports in `all-busy` from 113,000 to 8,000 a second, simulated |

## The designs

| design | |
| --- | --- |
| A. The leader's one thread owns every shard | `9bf4327` |
| **B. The leader's threads share the shards, and one more sends** | `53fa28d` |
| C. Replicas share the shards | Not built. Each replica would need a mandate and a session with each server, so three times the frames, which cost more than their entries. Joint tokens would need both caps at one replica. Any replica's death would stop a third of the desks, and a survivor must have room for that load anyway |

In B, reports queue by shard, and shards write grants to their own mail, which the main thread posts. The result is therefore the same in any order, and the
simulator runs the same code in turn. Accounts with packets between two caps stay on the main thread. Helpers wake only for a round of over 400 µs, so 96 servers at peak do not use them.

Both ran with 1,000 servers and 300,000 groups on [the same 23 machines](past-figures.md#up-to-1000-servers), once each. B is `45068d7`, and A is that with the
threads of `53fa28d` turned off.

| run | figure | A | B |
| --- | --- | --- | --- |
| 4 Gbps from a cold start, with moves | shortfall; emptiest second | 0.13%; 95.8% | 0.12%; 95.2% |
| | cores: main thread; all | 0.63; 0.66 | 0.52; 0.71 |
| 8 Gbps, likewise | shortfall; of the first second; emptiest second | 0.19%; 0.5%; 95.3% | 0.23%; 1.2%; 90.2% |
| | cores: main thread; all | 0.74; 0.86 | 0.64; 1.14 |
| 4 Gbps, the leader killed | shortfall of that second and the next three | 35%, 12%, 2.6%, 1.2% | 6.0%, 0.6%, 0.1%, 0.1% |
| | emptiest second | **44.5%** | 94.8% |

In steady traffic A is as good, and cheaper. B ships for the failover: A's new owner falls behind, and was still losing 1% seven seconds later. The
original commits showed the same: 31%, 6.6% and 3.5% against 15%, 0.6% and 0.1%.

B's next limit is its main thread, which still reads, authenticates and decodes every frame, and encodes every answer. Sessions are
independent of each other, so they could be shared out as accounts are, with a socket for each thread.

## Wrong guesses

- That threads would be what made 1,000 servers work. On these faster machines even 0.1.0 held the floor at 4 Gbps, with a shortfall of 0.85%. It broke at 8 Gbps, where A holds.
- That the threads caused an election at the start of traffic, as B had two and A none. Timing each round showed one of 138 ms, all in page faults: the first recall of default slices grew
  1,000 sets of 600,000 bits. That second lost 23 to 34%. `95ea48c` numbers the open accounts instead, and it loses under 0.5%.
- That 300,000 groups cost more than 30,000. The generator draws other busy groups for them. With the same traffic and 270,000 idle groups added, no cost but memory moves.
