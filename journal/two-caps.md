# Packets between two full caps

> **Superseded** by [the core](core.md). This page describes the design of release 0.1.0. The "desk" was the part of the owner that handed out tokens; [pools](../docs/developers/slices.md#tokens) do that now.

## The problem

A packet from one group to another needs both caps at the same moment. At ae73a8f about one simulated schedule in twenty missed the floor, and 107 of 154 such
schedules had these packets. It was not only jumbo trains: 13 Mbps of 1,500-byte Poisson traffic between two 10 Mbps caps got 75-88%.

Each cap had its own desk and its own slices. Tokens of the first were set aside while the packet asked the second, and each stage lost some.

## Options

Schedules of the first 1,500 that miss the floor on the two groups that exchange packets:

| design | misses | why the rest missed |
| --- | --- | --- |
| Tokens set aside (ae73a8f), with [a higher bar for slices](thin-slices.md) | 51 | each desk refused packets that the other had paid for |
| Joint tokens when the other cap cannot pay; packets stay in the gates' queues | 36, some at 0% | a slice at one cap and the desk at the other: the slice idled, and its desk had no share |
| A queue of its own (a bridge) while both caps are full or thin | 20 | traffic flapped between bridge and gates as a cap hovered round full |
| The bridge for every held packet, unless the flow is dense | 10 | mostly [trains that no shaper carries](thin-slices.md#trains-that-nothing-carries) |

The last is shipped (363932e, ccdd063), and the code for setting tokens aside is gone. The middle two were not committed. The lesson: one stream must be demand in
one place. Every state in which it counted both for a slice and for a desk wasted half the cap.

## Inside the owner

The packet takes a turn at the first desk, which charges only its pace, and is handed to the second, which charges both meters.

| tried | result |
| --- | --- |
| Join the second desk's queue at the back | it had used up its time at the first: 65% of the cap |
| Go to the front | the second cap's own traffic would starve, so only 1 ÷ load of such packets are taken |
| Refuse at once when 12 / **25** / 45 ms of them wait; or never | floor 74.7 / 93.4 / 88.9%; 77.5%. A late refusal gives the first desk its turn back too late |
| Count demand at the second desk as packets are handed over; or when they are asked for, as servers do | floor 87.3%; 93.4% |

Those floors are the worst of four scenarios with 14 pairs of groups each, of random caps, loads and spreads. Twelve new ones then broke the floor in five, down to 54%:

| cause | remedy |
| --- | --- |
| Moving the last thin server off a desk wiped its estimate, joint traffic included | keep it |
| Joint packets had more patience than the desk's own, and starved them from the head of the queue | equal patience |
| The second desk's limit counted packets, so it took only small ones | count bytes |
| Tokens that were overtaken passed to the next packet, and with mixed sizes each one after that missed too | tokens pay only for the packet that they name |

All sixteen now keep 93.7% or more. Their shortfall is 2.5%. In the cases traced, that is a different split between two flows of a full cap than the ideal policer's, which favours small packets.

## Where slices take over

Two slices of one flow differ by a few percent on each server, and the smaller one counts. Six runs of 14-30 Mbps between two 10 Mbps caps, on two to six servers:

| joint tokens up to | shortfall | worst floor |
| --- | --- | --- |
| 1,200 packets a second | 6.2% | 79.9% |
| 2,500 | 2.6% | 97.0% |
| **5,000-6,000** | 0.2-0.4% | 99.1% |

A dense flow could stick with a slice at one cap and the desk at the other, at 37% of the cap. Its server now asks both caps for a slice by name (a298a06). Later faults are in [tokens.md](tokens.md).

Much more does not fit: an ask names at most 160 packets, and may wait 25 ms. Denser flows still use two slices, and are the weak spot.

## Wrong guesses

- That arrivals a second could tell a dense flow. Packets within 300 µs are one arrival, so no flow has over 3,300.
- That a false alarm of density would be harmless if remembered for a while. It counted the flow twice for that while, and tripled the misses.
