# Fairness between many addresses

**The problem.** A cap counted its addresses in four Misra-Gries counters, and its advice named four and treated the rest as one crowd.
Five like addresses cancel each other in four counters, so most of their bytes fell to the crowd, and a light address was thinned with them: it kept 0% on real processes, and the busy ones got 0 to 10.2 Mbps.

## What any design needs

1. **Each address's rate over all servers.** A server cannot tell an address that sends 1 Mbps to it alone from one that sends as much to each of 96. No sketch on one server can, so something must travel for each address.
2. **Feedback.** Dropping by chance is open loop. A fair packet that finds no room is not made up for, and every error in a rate goes straight into the result.
3. **Room between the classes.** An excess packet left fair ones 1.25 ms of a slice and 0.5 ms of a pool. At 10 Mbps that is one packet or less, so the classes were nearly one.

The two earlier designs had only the first. They put their miss down to the third, but did not trace it.

## The design

- **The census.** While a busy cap has several addresses, each server lists their rates, and the owner answers with what each is offered elsewhere. Plans see only a histogram for each server.
  Lists start 10 ms apart and slow to 250 ms, or to 1 s for thin addresses. A cap with one address is listed once by each server, and then costs nothing.
- **Credit.** An address earns the fair rate times its part on this server, and spends what passes. Its chance is the fair rate over its rate, times 2 to the power of its credit, which runs from −1 to 1.
  For an address that is far beyond the fair rate, credit counts only against others like it on that server.
  Credit is earned as the integral of that part while the local rate fades. For an address on one server that is a token bucket, which suits TCP. For one with a few packets a second on each of many, it is a fraction of each packet offered, which needs no local rate.
- **Room.** At the pool of a cap with more than three busy addresses, excess packets leave half of the buffer to fair ones. At a slice only an *overdrawn* address leaves more: one that is in debt while another is not.
- **One writer.** All of this runs on the control thread, in `AddressShares`. Workers and the kernel's program only read a table of chances, and send samples. They sample dropped packets by the address's chance, so a flood costs no more samples than any busy address.

The four counters are gone, and with them the key in every ask, the parts in every report and advice, and the larger rate for "dwarfed" addresses that TCP had needed.

## What was compared

`ManyAddresses` in the simulator, one seed, from 2 s to 7 s. Busy addresses offer 2, 3 or 4 times an equal share. *Mixed* means that half of them are on one server each, and half on all.
Each cell has the least and the most that a busy one got, over their mean, after what the light address kept if that was not 100%.

| busy addresses, cap, servers | four counters | local rates | census | census and credit | and half the buffer |
| --- | --- | --- | --- | --- | --- |
| 5, 40 Mbps, over 4 | 3%; 0.03 to 2.90 | 0.82 to 1.26 | 0.83 to 1.25 | 0.98 to 1.06 | 0.99 to 1.03 |
| 16, 40 Mbps, on 1 | 0.30 to 4.02 | 0.85 to 1.14 | 0.85 to 1.14 | 0.95 to 1.03 | 0.95 to 1.04 |
| 16, 40 Mbps, 4 mixed | 6%; 0.04 to 3.95 | 0.53 to 1.50 | 0.81 to 1.23 | 0.94 to 1.10 | 0.98 to 1.03 |
| 200, 300 Mbps, 8 mixed | 60%; 0.53 to 4.23 | 0.33 to 1.68 | 0.78 to 1.22 | 0.94 to 1.06 | 0.96 to 1.05 |
| 8, 10 Mbps, over 32 | 1%; 0.39 to 1.97 | 23%; 0.79 to 1.18 | 0.79 to 1.24 | 0.79 to 1.19 | 0.96 to 1.04 |
| 16, 20 Mbps, 48 mixed | 9%; 0.45 to 1.64 | 31%; 0.23 to 1.86 | 0.81 to 1.26 | 0.84 to 1.20 | 0.96 to 1.06 |
| 200, 600 Mbps, 2 mixed, with workers | 30%; 0.55 to 4.06 | 0.62 to 1.40 | 0.91 to 1.10 | 0.96 to 1.02 | 0.97 to 1.02 |
| 16, 200 Mbps, 4 mixed, in a library that never holds | | | | | 0.95 to 1.03 |

- *Local rates* judges an address by its rate on one server: a sketch on each server, at its best. It and *census* are in `784460eb`, where all cores wrote to one table of counts.
- `c9839db5` also let far excess use only a slice that was about to idle. That helped three cases at slices, and made both at the pool worse.
- Credit mends the slices. At a pool it is slow, as an address has only a few packets a second on each server, and there the room between the classes does the work.

## What it cost elsewhere, and the remedies

The last column above was fair enough, but cost bandwidth. `kShapes` showed that on new seeds, 42 for each shape, where the mixed families had hidden it. Cells are the mean shortfall.

| step | several addresses | two full caps | pulses | a quiet address | a flood of 100 shares among 16 got |
| --- | --- | --- | --- | --- | --- |
| Four counters | 0.45% | 0.83% | 0.86% | 0.81% | |
| Half the buffer at every slice and pool | 0.53% | 1.03% | 1.04% | 1.18% | |
| Only at pools, and credit does not add asks | 0.47% | 0.90% | 1.01% | 0.85% | 4.6 shares |
| *Four counters, after other changes* | 0.40% | 0.94% | 0.83% | 0.83% | |
| Any address in debt leaves three quarters | 0.43% | 1.21% | 1.21% | 1.22% | 1.14 |
| Debt counts only against other busy addresses | 0.40% | 1.14% | 1.03% | 0.83% | 1.29 |
| Lists follow reports, and pools' discounts; crowded pools only; 84 seeds, against 0.92% and 0.84% | | 1.01% | 0.89% | | 1.16 |

- A work-conserving share with a short queue gives a flood every place that the others leave for a moment. Only room between the classes stops that, and room costs bandwidth where nobody is there to use it. So it is kept only against an address that is ahead of another.
- If every busy address is behind, the fair rate is too high. Raising all their chances then only crowds out the light ones. Earning at 95% of the fair rate mended that too, but took the quiet address's shortfall to 2.0% and the flood to 1.6 shares.
- A pool counts the asks of a flow between two full caps for less while they leave it idle. That used to raise the flow's chance. Now it lowers the number of addresses that the flow counts for, without which one seed fell to 81%.
- Lists were first hurried whenever a server's estimate started afresh. They then told the owner of pulses that its reports hid on purpose.

## Considered, and not built

| design | why not |
| --- | --- |
| Serve first whoever has least, by a virtual clock on each server | It needs no fair rate at a slice. But thin servers share one pool, and their clocks cannot be compared, so it would be a second mechanism |
| Fair queueing of held packets | Lanes and the kernel hold none |
| The pool keeps the accounts, from a key in each ask | A server must know whom not to ask for, so it needs the rates anyway |
| Sum a count-min sketch over the servers | It has a fixed size, so it is too large for five addresses and too small for 5,000 |

## Wrong guesses

- The owner first blended each list with the earlier ones, so that slices would not follow noise. That also hid a light address that had tripled, and a flow between two full caps got 79 to 86% of its due for a second. Now only the number of addresses is smoothed.
- Addresses without an answer were first thinned as one. A light address then lost to a flood beside it for as long as no owner answered. One that is over the fair rate on its server alone now counts apart.
- Each server first sent the list of a cap's only address in a frame of its own. That redrew the simulator's dice for every full cap, and three tests missed on one seed each. The list now goes with the next ask or report, and they pass.

## On real processes

`scripts/bench-tcp --only crowds`, 100 Mbps on four servers, one run of *census and credit*. Beside 5 and 64 busy addresses, on one server, on all and mixed, a light address kept 99.7 to 100%.
The furthest from equal was 1 to 5% off among 5, and 6 to 8% among 64. HTB with a class for each address had 0.3%.

## What the whole simulator then found

| test | cause | remedy |
| --- | --- | --- |
| A flood among 16 got 1.22 shares | Probably a fair rate that was a little low. All are then in debt, and the flood gets what each of the 15 leaves | Addresses earn up to 8% faster while all are in debt: 1.09 to 1.18 on eight seeds |
| A stall of 50 ms cost 86, as a flow moved from the pool to a slice | The backlog of its own asks counted beside its report, so it got a sixth of the cap for 100 ms | A sole server's asks do not count once it reports. Alone, this left 83 ms |
| The same | A token lay behind packets that had asked again, and an open token keeps a pool from being cut. The queue had forgotten that token | It remembers the hindmost paid packet, and forgets one that asks again |
| A light address lost one packet in 50 on a thin lane | Noise in 25 samples, and credit, let a flood's fair packets fill the lane | No credit beyond the fair rate in a lane, which alone did not help, and 1,000 samples a second |

Refusing asks that a later one had overtaken changed nothing: the asks were in order, and the packets were not.

## Open

- Of 200 new storms, 40 loads and 40 ceilings, one missed: `ceilings` 7352010 has a second of 85%, and passes with four counters. `ceilings` 218 had 77%.
  In both, one member just filled what a full ceiling left of the group. It counted as light, while the ceiling's far lighter addresses were only fair, and were turned away at the group's pool.
  What a ceiling passes is now light too, if it is within the group's fair rate. The first guess, that the ceiling lacked its excess packets, gave 80% and 84%. A flow between two groups can meet the same inversion, and is unchanged.
- Not measured: more than 200 addresses, CPU, and the control traffic of the lists.
