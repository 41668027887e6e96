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
