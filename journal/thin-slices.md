# Thin slices

## The problem

A 10 Mbps cap over 96 servers is 8.7 full packets a second on each, or 1.45 of 9,000 bytes. A guard on whole packets rounds that down, and trains arrive less than twice a second. Either
tokens wait for packets, or packets wait for tokens, or there is a message for each packet.

## Both designs

Simulator, 96 servers, 40 s, `tidegate lab generate --groups 0 --case NAME`. *Hold* (d0f371e) gives every server a slice and lets packets wait 270 ms for it. *Desk* (c1d5e7a) takes thin servers'
slices away and has them ask the owner.

| case | design | mean rate | emptiest second | delay p99 | requests a second |
| --- | --- | --- | --- | --- | --- |
| even, 2× | hold | 92.0% | **89.9%** | 270 ms | 0 |
| | desk | 100.1% | 99.6% | 5.0 ms | 1,659 |
| Poisson, 3× | hold | 94.0% | 91.7% | 234 ms | 0 |
| | desk | 100.0% | 99.4% | 4.7 ms | 2,484 |
| trains of 20, 3× | hold | 79.9% | **61.0%** | 270 ms | 0 |
| | desk | 99.9% | 98.4% | 33 ms | 125 |
| 9,000 bytes, 3× | hold | 5.6% | **0%** | 270 ms | 0 |
| | desk | 100.0% | 98.6% | 11 ms | 417 |

On 10 s of the peak workload (seed 2), hold has 0.639% shortfall, a floor of 78.9% and 1.65 MB/s of control traffic. The desk has 0.143%, 98.0% and 2.65 MB/s. Hold was not tuned: slices in
whole packets would mend its 9,000-byte row in part, and no tuning mends trains. Memory was not compared; both use the same bounded hold pool.

The desk is shipped. It costs 1 MB/s of control traffic, and thin traffic stops while there is no owner.

## Who is thin

| rule | result on the simulated peak |
| --- | --- |
| Nobody while the cap is roomy, else by a fixed rate | Moving servers to the desk made the cap look roomy, which moved them back: 85,000 grants a second |
| A level that rises until the remaining slices' margins fit | 6,500 grants a second (e192fb3) |
| At a full cap, under 18 / 30 / **45** / 64 arrivals a second | 18 gave 0.214% against 0.140% for 30. From 30 to 45 the floor rose from 91.7% to 95.8% on one seed, and from 95.0% to 96.7% on another. 64 gained nothing |
| A slice needs 0.3 / **0.12** / 0.04 of its margin | p99 recovery 212 / 171 / 265 ms on one seed, and 841 / 574 / 738 ms on another. 0.12 costs 3,000 more entries a second than 0.3 |

## Wrong guesses

- **A deeper desk would bridge the gaps between trains.** Two lumps of depth raised the schedules that miss the floor from 21 to 32 of 400: the guard turns each lead into a hole a second later.
- **A wait worked out for Poisson arrivals is enough.** Evenly paced flows with unlucky phases left the desk idle an eighth of the time. A queue now waits longer by as much as its share has idled after a drop (`Regret`).
- **The desk's own estimate of its demand is the best.** Asks come in waves when servers ration them, and the estimate swung between 0.36 and 1.9 of the cap while the servers' own figures summed to a steady 2.2.
  That gave a floor of 86.8% on the peak workload. It is now kept near that sum (e973906).
- **Refusing one packet of an ask and granting the next is harmless.** Tokens pay for a server's oldest packets, so with mixed sizes they paid for the wrong ones, and the floor fell to 88%.

## Packets between two full caps

Two thin caps in series lose at each stage. Schedules of 400 that missed the floor, most of them on such packets; the generator of schedules changed along the way, so compare neighbours only:

| step | before | after |
| --- | --- | --- |
| Count a packet as demand at the second cap only when the first has passed it | the second cap saw clumps, took them for trains, and 1,500-byte flows got 66% | dropped |
| Discount it by the other gate's own pass rate | the two caps gave their shares to different servers, and stayed there | replaced by the other cap's load, which is the same on every server |
| Set the first cap's tokens aside, and serve such packets first at the second desk | 0% on one seed: every answer came just after the first tokens had expired | mended by giving the ask the first tokens' deadline |

What remains is in `docs/promises.md`. A desk that books both caps at once was not built, and is the next thing to try.
