# Workers without a lock

## The problem

One, two and three threads behind a lock policed 16, 19 and 17 million packets a second, and control work stopped them for 8-30 ms each second.
The new core then had no fast path at all: every packet visited its gate.

## Options

| Option | Why not, or what it costs |
| --- | --- |
| Split each slice between the workers | One flow could use only its worker's part. Not built |
| The control thread reserves credit from the meter, and workers spend it | Exact, but a full cap loses the look-ahead from each second, so that must be a millisecond or two. Any longer stall of the control thread then stops traffic. Not built |
| Credit that expires | Its life adds to the depth. At 2 ms, one full cap's deadline would drop whole batches of a thread that lost its core. Not built |
| **A shared leaky bucket for each cap, with open and settled amounts** | Chosen. It needs no log and no control thread, and a late worker costs only its lateness. It loses its depth from each second: 0.2% on a full cap |

The bucket counts in time, not bytes. A change of share is then one store of a price, and a cut takes its part of the debt along, as in the meter.
A version in bytes was dropped on paper: a worker with stale terms could settle below the floor after a raise.

A cut is confirmed when every earlier batch has left. Waiting for that would stall the control thread, and assuming the worst would withhold
each cut for a second. So the agent confirms it later, 100 µs at a time.

## What it costs in the simulator

Shortfall, and added delay at p99, without lanes and with them:

| Scenario | Without | With | First version |
| --- | --- | --- | --- |
| 10 Gbps at 1.05 times the cap, in trains | 0.15%, 2.9 ms | 0.21%, 3.8 ms | 0.32% |
| Two full 10 Gbps caps, end to end | 0.34%, 3.6 ms | 0.87%, 4.5 ms | 2.8% |
| Full caps into one, on 24 servers | 0.66%, 3.6 ms | 0.78%, 3.2 ms | 4.3% |
| 200 Gbps from 4 servers to 90 | 0.94%, 4.0 ms | 1.15%, 4.6 ms | 1.7% |

The first version ran on a slightly older policy. Of 200 random schedules in each family, 5 and 2 missed the floor without lanes, and 2 and 2 with them.

The pair loses more than the depth. Its two caps' slices on a server differ by a few percent, because each is reported only when it has drifted, and the
smaller one decides. Without lanes both estimators see the same packets at the same instants, so they happen to drift together. That is not mended.

That is the lesser part, though. After its first second the pair loses 0.37%, of which 0.2% is the depth. Three fifths of its loss come in the first 250 ms:
after 3 ms in a deep lane the estimate was 5 MB/s of a true 234, and the slice was cut to nothing for 5 ms. Halving the depth gave 0.80% for 0.88%, and was not kept.

## What went wrong on the way

| Symptom | Cause | Change |
| --- | --- | --- |
| 20% lost between two full caps | A lane opened behind packets that waited for tokens. Those behind them were counted as demand twice, the slices swung, and the lane closed again | A full lane opens after 100 ms of a settled slice, and drops instead of waiting |
| 280 ms at p99 | A deferred packet that found a bucket full was retried after a quarter of its age | It is retried after 200 µs |
| The rehearsal got 72% of a cap on a starved host | Probably stalls longer than a 2 ms bucket | A lane that both drops and idles is deepened or closed |
| With four workers, a flood never got a lane | A round of 4,096 deferred packets looked like one train, so the flow seemed thin and got no slice | Rounds of 512, and reports dated by the worker |
| Three times too many packets a second | A full lane's reports sampled packets, where the estimate assumed bytes | They sample by length |
| A revocation left the batch in hand its old deadline | The lowest rung has no end, so the earlier of two deadlines was the old one | Revocations are counted |
| A 64-byte flood left a 10 Mbps cap at 76-88% (`loads` 729) | A lane's depth followed the mean packet: 2.5 ms, or 650 bytes. A held packet of 1,500 bytes could never be paid for, and the lane idled behind it for 280 ms. The swinging reports, suspected first, were not the cause | A full lane holds three jumbo packets, or the slice keeps its queue. A packet longer than its bucket is dropped at once |
| Four of 14 safety rules could be removed unnoticed | Random changes left too few windows full | A second test makes one change in steady, greedy traffic |
