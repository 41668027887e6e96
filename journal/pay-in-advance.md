# Paying in advance

## The problem

Half of the asks at peak came from caps at 25 to 90% of their limit. On a cap of 200 Mbps and 96 servers, 78% of the packets waited for a token at half load, and all of them at 85%.

The first guess was that a thin slice cannot pay for a random packet, and that a new kind of credit was needed. It can: a slice may run 250 ms into debt, or 70 to 170 ms if it is above the even share.
The cause was two numbers of the planner. A thin flow got three times its rate or nothing, out of what was left once the pool had 1.3 times all thin demand. At half load that covers 23% of the traffic.

## Options

| option | verdict |
| --- | --- |
| Tokens with a bonus | Not built. No token outlasts the short lease, so each server would still ask about ten times a second for each cap. Workers cannot spend tokens |
| Reusable byte permits | A model of them had 0.2% and 1.8% of packets wait. But they need a third kind of share in the ledger, a proof for takeovers, and 13 rules |
| **Ordinary slices, with margins that grow as the square root of the rate** | Chosen. The wire, the meter and the ledger do not change, so there is nothing new to prove |

## Flows that only just fill a cap

`HolesAfterAFault` has four flows of 230 random packets a second on a cap of 10 Mbps, at 1.1 times the cap, 20 ms from the owner. It failed on one such seed in 25, so every change of the protocol had a chance of one in three to fail the test.
Distance had earned those flows slices, which idled in their lulls.

| tried, on 200 seeds | mean floor | under 90% |
| --- | --- | --- |
| As it was | 94.3% | 8 |
| 8 or 20 more packets of burst at the pool | 94.2%, 94.0% | 5, 7 |
| A slice's burst of 10, 20 or 80 ms, for 40 | 92.4%, 94.0%, 93.8% | 14, 7, 10 |
| Slices that are all, with no pool behind them | 91.1% | 50 |
| No slices | 95.6% | 0 |
| **No slice while the overload is within the flow's noise, on paths under 30 ms** | 95.0% | 0 of 393 |

Without the limit on the path, a lossy one of 44 ms fell to 86.6%: tokens cost more there than lulls do.
