# Shares without a lease kept no margin between bursts

**How it showed.** The guard lets a burst through exactly one window after the last, so 2 ms of jitter on the way to the next hop can put both into one second. Pools and leased slices had a margin of 3 ms, which had never been measured under faults.
The simulator now judges seconds that are longer by `--sink-jitter-ms`. With 2 ms:

| schedules | over 101% before | after |
| --- | --- | --- |
| 120 `storms` | 7, up to 102.7% | none |
| 60 `loads` and 60 `ceilings` | none | none |
| An outage at 10 Mbps, with senders in step on every server | 22 of 60 mixes of 4 to 96 servers, sizes and trains; up to 105.0% | none of 210 on 12 to 200 servers; up to 100.0% |

**Cause.** Even shares and shares in grace had no margin, because thin ones missed their floor with it. Giving it to them mended all seven storms, so the margin of leased shares does hold under faults.

**Fix.** Every share has the margin now, for every packet. A long packet on a thin share is dropped if waiting for the guard and its margin would leave too large a hole, and a shorter one can fill it.

**Tests.** `sim_test Jitter.*`.

**Cost.** A saturated even share repeats its bursts up to 3 ms later in each second. 

**A regression, partly mended.** With mixed sizes on 96 servers, one server then had a second of 88.2% less a packet, where 90% is owed. The new rule for dropping took two long packets in a row, and the guard opened for two before more had come.
A packet is now dropped only if those that stay can fill what the guard frees in the time of one and a half arrivals. The margin is unchanged, and `ScriptedThinShares.CarryMixedSizesInEverySecond` passes again. Half of other seeds then had a second of 89.7%, which [a later fix](thin-even-shares.md#mixed-sizes) made one in ten.

In 20 seeds of that story, the new rule made the misses shallower but more common: 4 had a poor second before, down to 86.7%, and 9 had after it, each of 89.7%.

One policer was fed eight mixes for 6,000 s each. These are the poor seconds of three, in windows of 1 s and of 1.011 s:

| packets | `0f7d257` | with the margin | now |
| --- | --- | --- | --- |
| 1,400 and 200 bytes on 96 servers | 493; 0 | 144; 5 | 163; 0 |
| 9,000, 1,500 and 64 on 24 | 4; 0 | 6; 0 | 6; 0 |
| 4,000 and 200 on 48 | 4,258; 476 | 4,250; 568 | 4,367; 91 |

| tried | result |
| --- | --- |
| A margin of 3 ms, or of 2 ms, for every packet, with the old rule for dropping | `AThinHeadlessShareOfMixedSizesIsUsedInEverySecond` fails: 77 and 78% in its emptiest second, where 79% is owed |
| None for any packet over a tenth of its share | 101.8% with jumbo packets on 24 servers |
| The same, unless the packet is over 0.2% of the cap | 101.3% on 64 servers, at sizes that fill the share exactly |
| The same, unless such packets leave under 3% unused | 103.0% in one storm |
| The last two together, which was the first fix | 101.3%: see below |

**Review.** The first fix left the margin out for packets over a tenth of their share, if packets of their size left 3% of it unused. But short packets fill that slack. With two sizes in step on 64 or 96 servers, 3 of 180 mixes passed 101%, by up to 0.3 points.
`Jitter.PutsNoExtraPacketOfMixedSizesIntoOneSecond` has such mixes. The exception is gone, and the thin share's test passes because the rule for dropping now counts all that the second will lack. Nothing was rerun on separate machines.
