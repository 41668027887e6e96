# tcp-bursts-miss-the-floor: trains of TCP got 84% of a full cap

**Found by** the tester who checked a record of clients' traffic (a model).

**How it showed.** A cap of 10 Mbps was offered 144%, as trains of 20 TCP packets at random moments. It forwarded a mean of 84%, and seconds of 72%. The same packets as UDP got 99.6%.

**Cause.** Once most bytes were TCP, the burst and the queue were replaced by 3 kB and 20 ms, which suits senders that back off. One train did not fit. Neither the simulator nor the lab could send TCP, so nothing saw it.

**Fix.** `TcpGauge` runs a model of the short queue, whatever the real one is. Time in which that would lie idle after it has overflowed is waste. Four times the waste is given back of the burst and the queue that other traffic would get, and that margin shrinks by 40 ms a second.
Senders that back off overflow by a few packets, and a steady flood has no lulls, so both keep the short queue. Scenarios have a `tcp` column, and `sim fuzz` has `--tcp`.

**Test.** `TcpTrains`, and `PacedTcp` for the short queue. The first reproduction now has a mean of 99.6%, and a poorest second of 98.2%.

| 120 random cases in the simulator: trains of up to 2.2% of a second's cap, loads of 1.1 to 4, round trips of up to 40 ms | miss the floor | mean use of the cap |
| --- | --- | --- |
| As UDP | 3 | 99.0% |
| As TCP, before | 22 | 96.2% |
| As TCP, now | 3, the same ones | 99.1% |

Those three have trains at random times, at 110 or 120% of the cap, so that their demand is hardly steady.

**Cost.** Such TCP waits as long as UDP does, up to 240 ms.

**Not built.** A queue of a few measured trains would lengthen it for senders that back off too. Measuring the waste of the real queue ends as soon as that is long enough, so it would keep shrinking back into loss.
