# Where an attached server charges, and where it bills

## The problem

At first one hook did both. Five expected failures showed what that misses. A bill included all that the router dropped afterwards. A stalled queue emptied on top of a full second. A tc filter erased the note by which translated packets paid. A new port of a bridge forwarded without a program. And a program that was put in front took the caps away for good.

## The options

These were only reasoned about. The second was built.

| | charge and bill at the exit | charge at the entry, bill at the exit |
| --- | --- | --- |
| The note carries | the source address, as NAT changes it. IPv6 needs a ring | a cap |
| If the note is lost, or the packet meets no exit program | the cap is passed | the cap holds, and the bill is too low |
| A flood over its cap costs | routing, and entries in the connection tracker | a look-up |
| Packets that wait for ARP | are no problem | must pay again |
| The machine's own addresses | need not be known | must be |

The first is the simpler, and I began by preferring it. But frames that are not plain IP cannot carry a safe note, `bpf_redirect_peer()` skips every exit, and each device of the machine would have had to be guarded as closely as the attached ones. Every such hole would be a hole in the cap.

## The note

The note has since come to [name a record](attached-passages.md), which replaced the serials and keeps the source before NAT.

| field | why not |
| --- | --- |
| The mark | It is the operator's |
| `tc_index` | Any filter that accepts the packet overwrites it, and it has 16 bits |
| The priority, the queue number | Routing and tunnels overwrite them |
| The flow hash | ECMP and the choice of a transmit queue go by it |
| The connection tracker's entry | Only programs under the GPL may read it |

That left the delivery time: 64 bits that forwarding has kept since Linux 5.18, also through fragments. The kernel allows it only on plain IP, and clears it on local delivery, so tunnels keep `tc_index`.
A mirror copies the note too, which would have doubled the bill. So a note has a serial, and each core remembers the device by which its last 128 left.

## Wrapped frames

At first a frame with PPPoE, MPLS or a second VLAN tag had no paid note, and was billed as it came in, whatever became of it.

| option | verdict |
| --- | --- |
| A ring of caps, with the index in `tc_index` | Any tc filter that accepts the frame would erase its bill |
| Let it in unpaid, and charge it at the exit | The same filter would erase its cap |
| Take the tags off, write the note, and put them back | It covers only VLANs |
| Give it the type of IPv4 while the note is written | Chosen, and the only one built. No helper sets the type, but the kernel reads it anew when one of two tags is taken off. That takes seven or nine more calls for such a frame, and none for a plain one |

On Debian's Linux 6.1 in an emulator, with real QinQ, PPPoE and MPLS devices, 135 frames of each were billed exactly, and none once they had no route.

## Fragments

A router that tracks connections keeps a fragment until the rest of its datagram comes, and the whole then carries only the last one's note. So a member could pay for 4 MB of first fragments, and release them with a few bytes each on top of a full second. A test that stored 0.7 MB passed a cap of 20 Mbps by 19%. Fragments now come in unpaid, and pay as they leave.
A mirror's copy of one cannot be told from the real one, so both must pay, or a dropped copy would let the other through free. Only the first to leave is billed.

## Queues

No tc program runs behind a qdisc. But `bpf_clone_redirect()` returns the qdisc's verdict, so sending a copy tells whether the packet was taken. The head is copied each time, so it is done in full only after a sign of trouble, as [the relay does](kernel-queues.md).

When a packet leaves stays unknown. The relay's rule needs each cap's backlog, and the only safe bound on that is the whole queue: 1,000 packets in a slow class would have stopped every cap under 22 Mbps on that device. The surcharge goes by the age of the oldest byte instead, which is exact for a queue that keeps its order, and too low where one class stalls among busy ones.
Discarding that part of all packets would have hurt caps with room. Charging it through prices would have touched the tokens too. So the exit picks that part of each cap's packets, and those pay for the rest from the lane, or are dropped.

The first version passed on a quiet machine, and let 101.6% through while the whole suite ran. I blamed late looks at the queue, and the part of a packet that each core had yet to pick. Both were real, but mending them left 7 of 18 stalls over 101% under six busy loops, the worst at 105.7%. The packets showed the cause: a share that has lain idle sends about 20 ms ahead of its rate, so the queue held more than its age. The surcharge now adds for such a burst.

## A program in front

The kernel sends no notice, so the daemon asks every 4 ms. A program can be in a chain only once. A second copy of ours would have doubled the time to load, and charged twice while both were attached. A stand-in of 600 instructions that passes only the machine's own packets needs neither.

## What failed

With the decision inlined at each of its five uses, the verifier took 1,086,701 instructions and 12 s, and then refused three nested calls for their 528 bytes of stack. With three exported steps that the programs call in turn, it takes 11,400 instructions and 65 ms a program.
A destructor that ended the core's step crashed clang 19's BPF back end. A plain function does not.

An independent tester found that a traced copy passed an attached device *below* its exit unpaid: 806% of a cap, over a macvlan. The core had noted only that it was tracing. It now notes the device.

## Packets that were overtaken

Under load, tests twice saw a flow out of order. I suspected veth's queue for each core, and the way back from the TAPs. But 120 flows of 3 s on three crowded cores, with and without a server, showed nothing.

The code had one way: a packet that is two ticks late at its exit pays again, and went to the back of the daemon's queue for that. Holding packets up for ARP showed it at the first try.
A packet need not have waited at all, as the kernel's ticks can jump on a busy virtual machine. A loop that read the coarse clock saw it move by two ticks within 20 µs once in 32 s. The two failures left no details, so that they were this is likely, and not proved.

Now a late packet may wait only behind other late ones, and those after it follow it there. Never letting it wait would be simpler, but would lose an idle cap's first packets to a slow answer to ARP.

The rule that keeps order also made a test fail on crowded cores. A packet that paid a surcharge was told to follow its flow to the daemon, could not wait, and was dropped, although it was ahead of all those.
Behind a slow queue, a pause of 0.1 s cost a cap with room 37 packets of 3,769, and one of 0.3 s 212 of 4,148. Without that rule for second payments they cost 0 and 4. Those are probably released before the control thread has woken.

Later loops on crowded cores found two real ways, each with numbers and times in the failure:

| way | mend |
| --- | --- |
| An offloaded packet counted as one at the daemon until its other segments were read. If a batch ended in its middle, the count touched zero, and the next packet passed the rest | The kernel counts all its segments at once |
| An address changed group while its packets were in the TAP. Later ones looked only at the new cap's count | The daemon drops such a packet, as a relay does |

## Between two members

An independent tester saw a source get 110% of its cap, with no fault. Its packets had paid as they came in, waited at the daemon for their destination's cap, and left together.

| option | verdict |
| --- | --- |
| Pay the source again after the wait | TCP keeps a queue, so every packet would pay twice, and a full source would lose them all. Kept only for packets whose source address NAT has changed, as the daemon cannot tell their cap |
| Pay both at the entry | The entry knows neither the route nor the address after NAT |
| Never wait at the entry | It would delete code. But all of a full cap's packets would be routed and tracked before they are dropped, and a mirror would halve the cap |
| Wait only at the exit, if the destination is a member | Chosen. There the daemon has both caps pay at once, as a relay does. It costs one more look-up, and only for a packet that must wait. The first packet of a wait may pay its source twice |

The tester's scene then had fullest seconds of 100.1, 99.9 and 100.1%.
