# Top talkers: sampling with a rate for each cap

On-call needs the address that fills a customer's cap. Packets run on workers that take no lock and allocate nothing, at
tens of millions a second, and a cap can be 10 Mbps or 400 Gbps. A table of heavy hitters for each cap would cost a cache
miss for each packet, and was not built. So packets are sampled by bytes, and everything else happens off the packet path.

## One countdown, or many

`build/bin/talker_bench` sends 200 Gbps in 1,250-byte packets through one sampler, with a 10 Mbps cap among the rest. The
first column is the same code with `kCountdowns = 1` and `kMostQuota = 8192`. The host was busy, so times are rough.

| other groups | one countdown: samples a second of the small cap | **1,024, each with its own rate** |
| --- | --- | --- |
| 1 | 0.3 | 886 |
| 300 | 0.3 | 15 |
| 30,000 | 0.3 | 0.4 |
| cost for each packet | 1.2 ns | 1.4-2.0 ns |

With 60,000 busy caps no scheme can give each many of 8,192 samples a second. With fewer, separate rates keep a small cap
visible beside a large one, and the table is 8 kB.

## What went wrong

- **The first second of a flood read 14% high.** A countdown starts by sampling every packet, and slowed fourfold after each
  quota. That used up the worker's budget, the quota fell to its least, and a few samples then stood for gigabytes each.
  It now halves its rate after every quarter of a quota, and the budget is shared by the countdowns that are busy.

## Storing them

A second's samples are merged by address and thinned to about 2,048 entries. Cutting to the largest would hide an address
that is on every server but never among the largest, so light entries are picked in proportion to their bytes and scaled up, which keeps sums
right on average. A scaled entry counts as one sample, and an address needs 8 to be listed. Otherwise one of thousands of
equal addresses would be named by luck.

The status page's split of drops uses the same thinning. Without allocators every cap blames its drops on the missing
lease, and only the sum over all servers shows how much a cap had room for. The replica gets those sums for at most 128
caps, picked by their drops. For 1,000 losing caps of two kinds, the estimate is within 2%.
