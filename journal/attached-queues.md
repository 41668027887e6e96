# Between an attached server's verdict and the wire

[The first design](attached-exits.md) left these faults. Each figure is one run of real processes, with a cap of 20 Mbps.

| case | before | after | by |
| --- | --- | --- | --- |
| The daemon is replaced while a queue is stalled | 120 to 131% | at most 101% | A backlog that the first look finds counts as old. A successor watches for a second before it takes over, so that guess costs a sound router nothing |
| A bridge's port stalls | 130% | at most 101% | Going down |
| A VLAN's packets meet a second cap on the trunk | 25.0 MB billed for 3.2 | exact | Going down |
| The router cuts packets for an MTU of 576 | 102.5% | at most 101% | Paying ahead |
| One transmit queue, or one class, stalls | up to all that it held | at most 101% | Following each qdisc by itself |
| A fast sender's packets leave by two devices | bytes missing, with no gap | exact | A core forgets a serial when it uses it again |

The last row was not known. A note's serial comes round after 128 packets, and its tick lasts 4 ms. So above 32,000 packets a second, one that left by another device was taken for a mirror's copy.

## The one mechanism that was not built

A program on the tracepoints `net_dev_start_xmit` and `kfree_skb` would see each packet's real fate, and end every row about queues. It was not tried. It runs for all packets of all namespaces, costs a table entry for each packet, and must be under the GPL to read one.

## Going down

An upper device now leaves the bill and the surcharge to the device below, if that is attached or is a bridge's port. Two caps and a serial do not fit in a note. But an upper device without a queue hands the packet on in the same call, so the core keeps the caps, and the note only says so.
A VLAN on a plain device still bills by itself, which saves a second run of the program.

## The surcharge

It now has a second bound: the queue's bytes. In the unit tests' model, a stall of 50 ms then leaves a lone cap over 94% of a second, where it left 89%. Where many caps share the queue it stays at 90%, because any of them may have sent a burst into it.
That bound made it affordable to charge for the whole burst after any delay, which ends the leak of a burst that meets a stall of under 15 ms. The price is that a standing queue of 5 ms costs a small full cap up to 5.5%, not 1.5%.

A cap that has the part b of a second in the queue adds to it at the rate 1 − b. So after t seconds it has at most 1 − e^−t there, and that is the part that is charged.
The old limit of 15/16 let a long stall grow past a whole second, which new seeds showed. I first blamed the time until a look, and adding for that changed nothing.

## Classes

No counter says whose bytes a class holds. Take a class with 1.4 MB waiting, and a full cap of 20 Mbps that flows through another class.
If the bytes are that cap's, only giving up 56% of each second keeps it. If they are not, that breaks its floor, and any member with a slow class could do it to all the others. The daemon sees the same in both cases.

| option | verdict |
| --- | --- |
| Charge while the class waits | It starves bystanders, as above |
| The same, but at most 8% | It costs all small caps that much for ever, and covers only 30 ms |
| Learn from refused packets which caps feed it | A class refuses none until it is full |
| Charge once it has emptied faster than it filled | Chosen. A cap whose traffic was in the class has sent little meanwhile, so paying afterwards is in time |

Only the last was built. It left a cap that stayed nearly full while the class held its bytes, which the [probes](#probes) cover.
Flows are spread over transmit queues by a hash, so those are charged like a whole device.

## Probes

I had believed that no program runs behind a qdisc. But the filter of a packet socket does, in the device's own namespace. So while a class is slow, each cap has one marked packet in the queue at a time, and the next is marked when the filter has seen it leave.
A cap whose probe gets stuck has packets in a slow class, for at most the time that the probe waited. The owner then [reserves](bugs/backlog-left-behind.md) that much, so the kernel needs no second surcharge.

| case, cap of 20 Mbps | before | after |
| --- | --- | --- |
| A class holds 35% of a second while the cap stays full, and then speeds up: fullest second | 116 to 124% (11 runs) | 88 to 92% (4) |
| The same: that cap while the class holds its packets | 89% | 55 to 58% |
| The same: another full cap, through a fast class | 87 to 90% | 85 to 89% |
| A device stalls, the route moves to another, and it recovers: fullest second | 120% (1) | 98 and 99.5% (2) |

The last row was not known. The exit now counts each cap's bytes into a surcharged device, and the reserve grows as their part of its traffic falls.
In `8528e655`, which the table shows, it went by their rate. Its noise called for a reserve, which lowered the rate further: after a plain stall a cap got 20 to 40% for a second, where the surcharge alone leaves 51%. By the part, it gets 49%.
On crowded cores that row first failed in 18 runs of 30. I blamed late looks at the queue, and then the planner's rationing of cuts. A trace showed a third cause: the shaper's only class had taken the device's place, without its count of bytes.
The second guess left a rule that a reserve cuts slices at once. It gained nothing here, but by reading is needed on long paths.

| option, not built | why not |
| --- | --- |
| Count each cap's bytes in and out | The filter cannot read the note, and every drop would stay on the count |
| Mark it by its flow hash | Fair queues would reorder the flow |

The mark is in `tc_index`, which any other filter can erase, so beside one a probe is [known by its bytes](bugs/class-beside-a-filter-passes-the-cap.md). A probe that CoDel drops would wait for ever, so that one member's slow class could starve the others. Such devices are not probed.

## Drops

A queue that drops what it has taken counts packets, not owners, so the second is marked. Two cases had no mark. A queue that is deleted or reset counts no drops.
And a queue that drops its oldest packet answers the newcomer with "congested", as `fq_codel` does when full. That was booked as a refusal, which then explained the drop, though the two packets may be different members'.

## Fragments

| option | verdict |
| --- | --- |
| Each later fragment pays for its header at the exit | It cannot wait there, and one lost fragment loses the datagram |
| Drop a later packet when the headers add up to one | A slow flow without a lane would lose 3%, under a cap with room |
| Add the debt to the next packet | A full cap drops that packet, and the debt with it |
| Pay ahead while the router makes any fragments | Chosen. The cap is not known before the look-up, so the narrowest link counts for all. Packets that then leave whole have paid up to 3% too much at an MTU of 576, but are billed exactly |
