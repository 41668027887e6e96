# Cheaper asks

## The problem

A small cap that is full has no slices worth having, so nearly each of its packets asks the owner for a token. With thousands of such caps the owner's thread is full, and every customer's floor falls.

A profile of `077c455` showed about 3,000 ns for an ask, at 30 to a datagram. A program that only checked each datagram's tag and charged one flat token bucket for each ask took 107 ns, most of it in the kernel.
The target was four times that limit. **It is missed:** one shard came to 9 to 17 times the limit on a busy machine, and [24 shards](#with-24-shards) take 18 to 21.

## How it is measured

`scripts/bench owner` ([method](../bench/README.md)) records the frames of 96 real policers and agents, and times a fresh owner on them. Scripted servers would have been quicker to run, but what servers send depends on the owner's answers:
receipts, confirmed cuts and thinned asks. The replay also checks behaviour, because every byte that the owner sends goes into a digest.

The machine was an AMD EPYC virtual machine whose other cores were compiling. One program gave 2,518 and 4,305 ns within two minutes, so alternating runs could not show a gain of 5%.
What worked was to run all the builds **at once on one core**, and compare their processor times. They then share the same noise, and their ratios mostly agree within a few percent from core to core.

## What the time was

The first guess was arithmetic: divisions, hashing and the codec. The profile showed cache misses. An account is 1.6 kB, and a full cap also had 18 kB of claims and ledger entries, a log of its last second and a ring of waiting asks.
With 3,000 caps, none of that is still near the core when the cap's next ask comes. A granted ask visits it three times: when it comes, when its turn comes, and with its receipt.

## Each step

Processor seconds for a whole replay of three seconds, outside the kernel, as the mean of four cores. Each gain is against the row above.

| step | 3,000 small full caps | gain | peak | gain |
| --- | --- | --- | --- | --- |
| before | 16.84 | | 1.70 | |
| `-fno-semantic-interposition`, without which GCC inlines no public function of a position-independent library | 16.44 | 2% | 1.68 | 1% |
| Queues in a hash table, not a tree. Loans in a ring, with a small index | 14.11 | 14% | 1.62 | 4% |
| Prefetch the accounts and logs of each batch of asks, receipts and timers | 12.06 | 15% | 1.55 | 4% |
| `Meter::guard_allows()` goes on from its last sum, in place of adding up a queue's length of the log | 11.74 | 3% | 1.54 | 1% |
| `Account` split into `Pool` and `ClaimTable`, whose search reads only server numbers | 11.58 | 1% | 1.55 | none |
| A cap's own queue is in its account, so its waiters and the asker's claim are prefetched too | 8.74 | 25% | 1.50 | 3% |
| Empty claims are set aside, so a plan walks the servers that carry the cap, and not all 96 | 5.70 | 35% | 1.42 | 5% |
| Guesses before searches, fewer allocations in a plan, and prefetching of loans and of the log in `Meter::savings()` | 5.19 | 9% | 1.35 | 5% |

No step was seen to change an answer. The digests are the same before and after, on three seeds of both cases. So were the counts of steps in 32 random schedules of the simulator, which were compared before the last row.

## The result

On two seeds that were not used during the work, and a third for the new build alone, three runs each, with the kernel's part. The machine's load rose to 52 on 32 cores meanwhile.

| | asks to a datagram | the limit | before | after |
| --- | --- | --- | --- | --- |
| 3,000 small full caps | 28 | 141 to 197 ns | 2,660 to 6,783 ns, 18 to 46 times | 1,496 to 3,230 ns, 9 to 17 times |
| peak | 5 to 7 | 555 to 1,010 ns | 1,780 to 2,677 ns, 3.1 to 3.5 times | 1,932 to 2,851 ns, 2.5 to 3.5 times |

At peak the gain is smaller than the noise of these runs. In quieter minutes the small caps took 920 to 1,300 ns outside the kernel, to which that adds about 260.

The simulator then played 2,000 full caps of 1 to 5 Mbps on 16 servers, with `--allocator-slowdown 1`, four times for each build. It charges the owner its real time, on a core whose cache the simulated servers use too.

| | shortfall | emptiest second | the owner's core |
| --- | --- | --- | --- |
| before | 10.8, 12.8, 17.7 and 18.1% | 1.8, 0, 0.6 and 4.4% | 94% busy |
| after | 1.3, 2.0, 3.0 and 4.5% | 87, 92, 79 and 0% | 83 to 87% busy |

No cap was passed. But three runs of four still broke the floor, so one thread is not enough for this case.

## What failed

| tried | result |
| --- | --- |
| A heap of timers whose `pop()` has no unpredictable branch | 1% slower |
| Prefetching a few accounts ahead of the work, in place of a whole batch before it | 2% slower |
| Huge pages for the whole heap, by `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` | 7% faster. Not adopted: it is a setting of the whole process, and its cost in memory was not measured |
| Not looking at a queue's first waiter when another ask joins it early | 13% slower, but it changes answers, so the recorded receipts no longer fit and the figure means little |
| Link-time optimisation | Not measured: GCC 12 stopped with an internal error |

## What one shard left

The profile is now flat. The heap of timers with its prefetching takes 9%, the two demand estimates 8%, which is a chain of divisions, and nothing else over 4%.
The kernel takes 260 ns where the limit has 135, because the owner sends answers both when asks come and when their turns come.

Four times the limit leaves about 300 ns outside the kernel, which is too little for three visits to a cold account. The next factor must come from fewer visits: one ask for each cap and frame, in bytes, and not one for each packet.
Shards on threads of their own should also help by more than their number, since each keeps fewer accounts in its core's cache. Neither was measured here.

## With 24 shards

Shards undid the prefetching. A datagram's 13 asks fall to about as many shards, and a turn of the loop finds about one due timer in each, so no batch had waits to overlap. Each frame also reached its batch through seven pointers in a row.
Streams and their messages had grown to a quarter of the time.

Nanoseconds outside the kernel for an ask, with 3,000 caps. All builds shared each of three cores, which about doubles every figure. Each is the mean of nine runs on seeds 117 to 119, and the digests are equal.

| step | ns | gain |
| --- | --- | --- |
| before | 6,640 | |
| A link reviews its streams' deadlines once for a datagram, not for each frame | 6,720 | none by itself |
| A message, its frame and its batch lie together, and a stream holds its list of them | 5,560 | 17% |
| A thread takes all its shards through each step of prefetching before the next: sessions, accounts, waiters, loans and claims | 3,980 | 28% |
| Not adopted: huge pages for the whole heap, as above | 3,240 | 19% |

A link also skips its review for news that is due after other news, which was not timed alone. Then, with the kernel's part, on new seeds and neighbouring cores of a busy machine, three runs each:

| | asks to a datagram | the limit | before | after |
| --- | --- | --- | --- | --- |
| 7,000 small full caps, seed 9101 | 29 | 126 to 157 ns | 3,812 to 4,771 ns, 25 to 31 times | 2,318 to 3,350 ns, **18 to 21 times** |
| 3,000, seed 9102 | 13 | 271 to 325 ns | 3,137 to 3,644 ns, 11 times | 2,463 to 2,663 ns, 9 times |
| peak, seed 9102 | 4 | 932 to 1,142 ns | 4,604 to 5,338 ns, 4.4 to 4.7 times | 3,627 to 4,360 ns, 3.9 to 4.4 times |

What remains is flat. The prefetches themselves take a fifth, as they wait for the page tables and for room to start more loads. No other function takes 4%.
Even at 29 asks to a datagram, nearly each has a frame of its own, to parse, acknowledge and answer. Four times the limit would need one stream for all of a thread's shards, and fewer visits to each account.
