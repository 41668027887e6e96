# many-workers: 16 workers overload the control thread (open in part)

**How it showed.** On 32 cores, `workers_bench` at ece0142d passed nothing with 16 workers, in both `uniform` and `thin-slices`. In `one-full-group` the workers passed 1.7 of 10 Gbps.

**Method.** A copy of the benchmark ran on one thread and a made-up clock. Each turn of the control thread moved the clock by its CPU time, and 16 workers then got the packets of that span.
It had 60,000 busy caps. Each figure is of one run on a busy machine.

| cause | measured | change, and what it gained |
| --- | --- | --- |
| A turn read all reports, up to 16,384 from each worker. Thin slices keep those queues full, and so do the drops after a lapse | Turns of 170 to 245 ms | Workers share one room: 4,096 reports, or 65,536 for watched caps. Turns of 6 ms |
| Since cea12317, a collection of usage read every worker's counters once for each worker that had marked the cap | 125 to 215 ms while all caps drop | The marks are joined first: 40 to 130 ms |
| Late reports add up and look like trains, so thin lanes closed, and their packets put the thread further behind | 5,300 lanes gone in 2 s, and 90% passed, with short turns too | A thread that is behind goes by the packets' length: 98 to 100% pass at once |
| After a lapse, 260,000 requests were too old to pass. New packets waited behind them, and a turn took 512 | 54% passed 1.3 s after the stall, and no more than at 0.6 s | A turn takes 8,192 such requests: 85% by then, and all after 1.6 s |
| Each `release()` looked at every line with a waiting packet | Found by reading | It takes them in turns. Not timed by itself |
| The owner wants 100 arrivals a second in what passes of a flood. Workers report at most 2,857, so a flood of over 28 times its cap lost its slice | At 41 times, tokens carried 5 to 10 of 10 Gbps | A flow that passes over 1.2 Gbps is exempt: 9.9 Gbps, with no packet held. That bar has [since been lowered](flood-gets-no-slice.md) |
| The benchmark's owner runs on the server's control thread. It lost its own lease with the server's, and never came back | Nothing passed after a lapse, even with short turns | Only the server's lease can end, and the next has a new identity, as in a region |

So the long turns were the product's, and the lasting zero was at least in part the benchmark's. The first lapse of `uniform` was not reproduced: on one thread its longest turn was 83 ms.

Reading the reports in pieces was only reasoned about. After a stall, the server would take flows whose reports it had not reached for silent.
A wrong guess was that stalls made the flood look thin. Random stalls of up to 60 ms left its estimate alone.

The simulator took the same number of steps before and after, in 400 `loads`, 100 `shapes` and 60 `storms`.

**On real threads.** Million packets a second, on 20 cores of which about half had other work. So the figures for 16 workers say nothing about scaling.

| case | 1 worker | 8 | 16, in two runs | passed by 16 workers |
| --- | --- | --- | --- | --- |
| `uniform` | 21.5 | 124 | 232, 175 | All |
| `thin-slices` | 7.7 | 60 | 103, 61 | All |
| `changes` | | | 115, 79 | All |
| `one-full-group` | | | 83 | 8.2 of 10 Gbps, beside 0.16% of packets that were held |
| `uniform-stall` | | | 137 | 98% |
| `thin-stall` | | | 29 | 91% |

**What is left.**

- A lapse under such load costs seconds. The last two rows are from 3 to 5 s after a stall of 500 ms. Packets wait behind old requests though their lanes are open (`ManyWorkers.KnownIssue*`),
  and a worker with all its tickets in use spends half its time finding lines.
- A collection still grows with workers times busy caps. An attached server's cores each keep their own 4,096 reports.
