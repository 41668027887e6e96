# A guaranteed minimum for an address

**The problem.** A full group gives each busy address an equal share. Among 200 flooded addresses that is 0.5% of the cap, and a provider could not sell one address more.

## What an address gets

| rule | for | against |
| --- | --- | --- |
| **Its minimum, and an equal share of the rest** | It is what HTB's `rate` gives. The traffic within minimums is simply set aside, and the rest is shared as before. The equal share is slack for the promise | |
| The larger of its minimum and the fair rate | Others lose less | The census would need a floor in each band, and the address would sit exactly at its promise. Not built |
| A slice of its own, as a ceiling has | The ledger would hold it | What it leaves unused would take round trips to reach the others, and each would cost a slot. Not built |

A minimum is for a single address, as [fairness](fairness.md) counts single addresses.

## Who knows it

The owner, which names a minimum in its answer to a server's list of addresses. So a minimum costs packets nothing until its cap is busy.
At first nobody else knew it, and none could begin without an owner. From level 2 the servers' tables [have them too](bugs/minimums-need-an-owner.md).

A sweep can fill a server's list of 16,384 addresses, and an address that began later would never be listed. Such a server says so, and the answer then names every address that has a minimum.

On real processes, a minimum of 8 Mbps in a cap of 10 still fell to 3 for 0.7 s in each round of a sweep over 45,000 addresses: the listed ones had one packet a round, and passed for light.
Letting them yield whenever the fair rate is under a packet's worth did not help, as the owner sees too few of them at a time. Now an idle address in a long list yields too, while a minimum is in use. The minimum then had 8 Mbps from 0.5 s on.

A plan gets the traffic within minimums as a rate, and not as a part of the server's demand. As a part it would have grown with a flood beside it, and by the 30% that TCP's queue counts for.

## A rank of its own

A minimum first only raised its address's fair rate, so its packets were at best light, as those of [a mild flood](bugs/mild-flood-starves-a-minimum.md) and [a scan](bugs/scan-starves-a-minimum.md) were.
Now an address earns *rights* at its minimum, as it earns credit at the fair rate. A packet that finds rights spends them on arrival, and has the highest rank.
It is taken in until the queue is 100 ms longer than others may find it. The queue stays first come first served, so those are shut out until it has drained, and no room lies idle in reserve.

- Rights are spent on arrival, and not on passing. At a round trip of 40 ms, the packets on their way would otherwise not count.
- Where minimums alone fill a slice, a long wait there takes room from nobody, and runs out the tokens of the packets behind. They then wait as light ones do, and the rest asks the pool. This, and no longer dropping such a packet for being in the way of a token, took the misses in 120 random cases from 9 to 2.
- Lanes have no queue, and so no such rank. A cap with a minimum in use therefore keeps its queue up to 100,000 packets a second, as TCP does. Beyond that, a scan's addresses still yield by thresholds, which is why `must_yield()` stays.
- The rank is the fourth value of an ask's two bits, and is sent from level 2 on. At level 1 it holds at slices, and is light at the pool.

## Figures

`Minimums` in the simulator, one seed. Each cell is the poorest second from 2 s after the address began, over its minimum, or over what it offered if that was less. The group kept its floor in all.

| case | got |
| --- | --- |
| It offers no more than its minimum: at slices; as the owner dies; in a library that never holds | 100% |
| The same at the pool, over 32 servers | 99% |
| It offers five times a minimum of half the cap, beside 200 busy addresses | 97% |
| 80% of the cap, beside a flood of 25 caps | 112% |
| The whole cap, at slices and at the pool | 99% |
| 75% of 400 Mbps, decided by workers | 102% |

## One address on two networks

Its key had no network, so `10.0.0.1@7` and `10.0.0.1@8` counted as one. Beside a flood on the first, the second got 19% of the cap with a minimum of 80% (`TwoNetworks.*`).

| option | |
| --- | --- |
| The packet's network in every key | A plain member would get a share on each network, and lose its minimum |
| A bit in each charge for the member's form | Data planes keep charges with their flows, so the library's interface would change. Not built |
| Ask the table for the member's form before each ruling | A flooded lane took 7 ns more for each packet, or 11% |
| **Ask only when a key is needed, and only in a table that has networks or defaults** | Shipped |

The kernel's program sees no networks, so its keys are as before.
