# Shares without a lease kept no margin between bursts

**How it showed.** The guard lets a burst through exactly one window after the last, so 2 ms of jitter on the way to the next hop can put both into one second. Pools and leased slices had a margin of 3 ms, which had never been measured under faults.
The simulator now judges seconds that are longer by `--sink-jitter-ms`. With 2 ms:

| schedules | over 101% before | after |
| --- | --- | --- |
| 120 `storms` | 7, up to 102.7% | none |
| 60 `loads` and 60 `ceilings` | none | none |
| An outage at 10 Mbps, with senders in step on every server | 22 of 60 mixes of 4 to 96 servers, sizes and trains; up to 105.0% | none of 210 on 12 to 200 servers; up to 100.0% |

**Cause.** Even shares and shares in grace had no margin, because thin ones missed their floor with it. Giving it to them mended all seven storms, so the margin of leased shares does hold under faults.

**Fix.** They have the margin now. One kind of packet goes without: one that is over a tenth of its share's second, if packets of its size leave 3% of the share unused and it is at most 0.2% of the cap's. The margin would leave that share a hole that costs its floor, and the unused part is its slack.

**Tests.** `sim_test Jitter.*`.

**Cost.** A saturated even share repeats its bursts up to 3 ms later in each second. The tests of thin shares pass unchanged.

| tried | result |
| --- | --- |
| A margin of 3 ms, or of 2 ms, for every packet | `AThinHeadlessShareOfMixedSizesIsUsedInEverySecond` fails: 77 and 78% in its emptiest second, where 79% is owed |
| None for any packet over a tenth of its share | 101.8% with jumbo packets on 24 servers |
| The same, unless the packet is over 0.2% of the cap | 101.3% on 64 servers, at sizes that fill the share exactly |
| The same, unless such packets leave under 3% unused | 103.0% in one storm |

**Not proved.** The exception is measured, not bounded: short packets can fill the slack that long ones leave. The 3% lies just under the 3.2% that the test above leaves. Nothing was rerun on separate machines.

**Review.** With 2 ms of jitter, 400 new storms, 100 of them with workers, and 100 new loads passed no cap.
