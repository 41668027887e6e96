# TCP on caps of several Gbps

**The problem.** Through one attached router, under a cap of 10 Gbps, TCP got 3.4 to 8.6 Gbps and sent up to 1.7% of its
segments again. `tbf` gave it 9.65. Beside a download to its own address, a call lost 4% of its packets.

All figures are from iperf3 between namespaces, on four cores of a virtual machine whose other cores were compiling. With
a cap that it did not reach, eight flows got 21 Gbps at one time and 9 at another. So single runs differ by 10% at
10 Gbps. Steal time was under 2% in every run here.

## The trace

The server logged each grant, advice, drop and change of a lane, and its gate's state every 10 ms. One flow went round
this loop five to twenty times a second:

| step | what happened |
| --- | --- |
| 1 | The server has the whole cap, lent to a lane with room. The sender fills that lane's 6 ms at 15 Gbps or more |
| 2 | The overflow closes the lane. The meter starts with no savings, and with those 6 ms as a debt |
| 3 | The cap is not *full*, as TCP never offers more than it gets. So the slice has a queue of 3 ms, not TCP's 20. That is less than the debt, and the guard refuses every packet, though none is waiting. The pool is not asked, since the slice is all there is. **This was the drop below the cap** |
| 4 | The sender waits for its acknowledgements. After 5 ms that counts as the end of a dense flow, and the slice is cut to nothing |
| 5 | The flow restarts on tokens, whose delay holds its small window to 1 to 3 Gbps. It gets the slice back, seems to fit, and gets a lane |

With eight flows there was a second cause. The mean packet length is a harmonic mean of samples, which assumed that a
packet's chance to be sampled follows its length. That holds only up to 1,500 bytes. One short packet among packets of
64 kB made 19,000 a second look like over 100,000, and so moved them to a lane with no queue.

**"No slice, and 7.9 Gbps from the pool"** had two causes. Step 4 really cuts the slice. But `explain` also takes the slice
at the instant when a second ends, and calls the rest of that second's bytes the pool's. In one trace it said that 9.05 Gbps
came from the pool, of a run that ended on a slice of the whole cap. That was [mended later](bugs/explain-credits-the-pool.md).

**The wrong guess** was that the 4 ms of a full lane were too shallow. One flow met no such lane where it lost its packets.

## Three cures

| cure | how | commit |
| --- | --- | --- |
| Early drops | No queue. The lane is 16 ms deep, and the chance of a drop doubles with each 0.26 ms of backlog near its limit | `b4f42aed` |
| The control thread's queue | A slice that is all there is gets TCP's 20 ms, and a lane that TCP has outgrown stays closed for 2 s | `b5bc642f` |
| **A queue at the lane** | The lane stays open. What overflows waits at the worker, and is dropped at the head after 20 ms | `e5f5e3b7` |

Each cell is one run: Gbps over 3 s after a warm-up, and the segments sent again.

| case | 0.5.0 | early drops | control thread | queue at the lane | `tbf` |
| --- | --- | --- | --- | --- | --- |
| 10 Gbps, 1 CUBIC | 3.4; 0.6% | 4.0; 0.2% | 9.0; 0.02% | 9.6; 0.01% | 9.65; 0.00% |
| 8 CUBIC | 8.6; 1.7% | 6.2; 1.5% | 8.9; 0.01% | 8.9; 0.1% | 9.65; 0.01% |
| 1 BBR | 5.6; 0.02% | 2.6; 1.0% | 5.4; 0.01% | 9.3; 0.01% | 9.15; 0.1% |
| 8 BBR | 7.1; 1.6% | 4.7; 3.8% | 7.6; 0.1% | 9.3; 0.00% | 9.54; 0.04% |
| 5 Gbps and 20 ms, 1 CUBIC | 4.81; 0.00% | 4.09; 0.00% | 4.78; 0.2% | 4.80; 0.00% | 4.83; 0.00% |
| 8 CUBIC | 4.82; 0.00% | 4.11; 0.00% | 4.82; 0.00% | 4.80; 0.01% | 4.83; 0.01% |
| 1 BBR | 4.11; 33% | 4.42; 11% | 4.42; 33% | 4.83; **0.8%** | 4.83; 0.00% |
| 8 BBR | 4.83; 14% | 4.76; 16% | 4.86; 7% | 4.73; 7% | 4.85; 11% |

- **Early drops** cannot work at a short round trip: the right window is one offloaded packet, so only delay can slow the
  sender. Each timeout also costs the slice. With 64 flows, depth alone took the loss from 1.2% to 0.74%, and early drops
  to 0.67%. Marks were not tried, since senders must ask for them.
- **The control thread** adds about 0.5 ms to every packet, and BBR's window follows the least round trip that it has
  seen. It also stops at 100,000 packets a second. The longer queue and the mended mean, with a shorter rest, gave one
  flow 9.3 Gbps only after 2 s. Both of those are kept.
- **The queue at the lane** needs no change of the kernel's program: that hands over what does not fit, as it always has.

## What the winner needed

| without it | rule |
| --- | --- |
| One BBR flow stayed at 85% of the cap with the pool unused, since it builds no queue | While the cap has room, a drawn-down bucket counts as a queue |
| A crowded TAP took the queue away within 20 ms: 8.9 Gbps and 1.9% for 64 flows, against 9.5 and 0.08% when that was ignored | Offloaded TCP gives up its queue only after the thread, and not the lane, has held it back for a second |
| A release of 256 offloaded packets kept the lane's room while it left, so a slow thread looked like a full lane. Round trips reached 130 ms | A release counts bytes. They are then 21 ms |
| A flood of TCP packets would cross the TAP | Dense traffic at twice its slice gets no queue |

No tuned number is new. The first packet of a new gate now decides whether it carries TCP, since a lane can overflow before
the gauge has seen enough.

**Costs.** While its queue stands, TCP takes 0.5 of a core at 2 Gbps and a whole one at 10, where 0.5.0 took 0.6. On this
rig that thread also runs both hosts' TCP. A full cap loses 0.6% to the lane's depth. A UDP flood at 2.5 times a cap of
500 Mbps passes 496 to 497 Mbps with pings of 0.1 ms, as before. On `e5f5e3b7`'s policy, `sim fuzz` failed none of 100
storms, 60 storms with `--tcp`, 10 each of loads, loads with `--tcp`, ceilings and zones, and 12 shapes.

**The rig.** `tbf` must get copies of the packets, through `ifb`, or the sender's own kernel may hold it back. Round trips
come from delaying the acknowledgements. With those, 64 flows got under 3 Gbps from `tbf` too, so they are left out.

**Misses that are not traced.** In [the manual's runs](past-figures.md#tcp-on-large-caps-before-060), one BBR flow got 75% at
5 Gbps, and two later runs got 99%. At 1 Gbps, 64 BBR flows sent 9% again.

## A call beside a download

Sparse flows passed the queue, but were dropped at its entry like the rest of their address's packets. Now the TCP that
passes earns other traffic a tenth of its bytes as credit, and a packet with credit ranks as light. It needs no state for
each flow, so many small flows gain nothing over one. The call went from 96% to 500 of 500 packets, twice. On four relays,
pings of the download's address went from 5% lost to none.

## For one policer, and the rest of TCP

[The next entry](tcp-at-true-rates.md) takes up most of these.

- **A queue can be a delay line in front of the policer.** "Try, and wait if there is no room, until too old" needs no
  rate, no length and nothing shared between workers. Ranks still work, as they apply at the bucket. So the pure function
  needs only the packet's age, and `Shaper::fit` may not be needed at a slice at all.
- **Never close a lane to queue.** Each closing voids the savings and stalls the flow, and TCP answers a stall with silence.
- The rank is drawn again at each try, which favours a packet that waits. Draw it once.
- The worker's queue lacks minimums, and short TCP packets cannot pass it. The control thread's has both.
- The owner still cuts a slice to nothing after a pause of 5 ms, and gives a dense flow that is alone less than the whole
  cap. It should be told that demand is TCP, and let a sole carrier keep the cap through pauses.
- A lane marks ECN by its bucket, so such flows get marks before any queue forms. Mark by age instead.
- All packets between two addresses take one TAP thread, which [carries 8 to 10 Gbps](bugs/fast-tcp-outruns-a-thread.md).
- Side traffic earns nothing on a server without TCP, or beside QUIC.
- Not measured: runs of 30 s, round trips of 100 ms, ECN, the library, several attached routers, and relays above 1.3 Gbps.
  The simulator's caps are too small to reach this queue, and its TCP does not back off.
