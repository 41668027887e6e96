# A packet pays and is billed at a port

## The problem

Release 0.5.0 charged a packet where it came in, and billed it wherever it left the machine. So every packet carried a note
through all of Linux, and every way through Linux had to be known: bridges that flood, tunnels that cut, mirrors, guests,
flowtables. Each bug added a way. That design's last commit is `5d349317`, and [attached-exits](attached-exits.md) and
[attached-passages](attached-passages.md) describe it.

It had 12,635 lines and 33 known issues, 16 of them leaks. The commonest host of all, guests on a bridge with the uplink,
passed 500 Mbps through a cap of 50 with no bill and no warning. No further case would have ended that list.

## The two designs

| | following each packet | at ports |
| --- | --- | --- |
| A packet pays | where it comes in, or where it leaves, or both if it was late | as it crosses a port |
| It is billed | at the last device that it meets | in the same step |
| It carries | always a note, which names a record of 9 kinds | mostly nothing |
| An upload that the router drops | is not billed | is billed |
| Devices that face outside | cannot be named | are `uplinks` |
| The daemon works out | what lies below every device | a few traits of each |
| Lines of `daemon/attach`, and of its BPF | 12,635 and 4,255 | about 11,400 and 3,450 |
| Kernel memory for 30,000 groups on 32 processors, from the sizes of the maps | 580 MB | 490 MB |
| tcx ÷ plain forwarding, no cap full | 1.91, 2.30 and 1.98 | 1.87, 1.77 and 1.73 |
| The same with a quarter on a full cap | 2.20, 1.99 and 2.12 | 2.57, 1.83 and 2.26 |

The times are from `scripts/bench-attached --rate 200000`, with the two in turn on three cores of a busy machine. In one old
and two new runs of the last row, 5 or 6% of the packets went to the daemon, which doubled its part. 5,000 lines went, and
3,700 came, with uplinks and hypervisors.

## Packets that cross a port for nothing, and are then forwarded

The machine's own traffic is free. But a packet for its address may go on after destination NAT, or out of a tunnel. A
prototype that only freed such packets let 200% of a cap through.

| option | verdict |
| --- | --- |
| Charge a member for all that it sends to the machine | SSH and BGP would stop with the daemon |
| Free it only if a socket is listening | A rule can translate a port on which something listens, as Docker's do |
| Know it at the exit by its incoming device | That does not tell it from packets that have paid, and NAT has changed its source |
| A rule in the barrier, by the connection's state | It would turn connection tracking on, and no rule can hand a packet to a program |
| **Stamp it with its source, and have the first outgoing hook charge it** | Chosen. Every device needs a program, which returns at once for a packet without a stamp |

An IPv4 address fits in the stamp, so those packets need no record. Linux clears the delivery time on the way into a tunnel's
socket, so `tc_index`, the priority and a hash of the inner header stand in, as before. I first left the hash out. A filter
and a rule together then let 201% through, which 0.5.0 did not.

The same stamp closes NAT behind an uplink, in both directions, so that needed no refusal. I missed pools, whose
addresses are routed to the machine but are not its own, and a tester's download got 208 Mbps through a cap of 10. So an uplink
also stamps what comes in for no group, and the exit looks at its destination again.

WireGuard erases all three
carriers. A member therefore pays at the port for its data, which the first four bytes show, even if that is for the machine.

A stranger behind one port can forge the address of a member behind another, and `rp_filter` drops that only afterwards. The
member then got 1.88 of its 8 Mbps. So a source that turns up at a second port is stamped too, until a packet from there has
left. That gave it 7.96. Stamping every source until then would also cover an idle member, but would leave all that meets no
outgoing hook free for ever.

## Queues

A strict cap must hold when any device's queue stalls, and a packet that has paid at one port waits at another device.

| option | verdict |
| --- | --- |
| Take the highest surcharge of the machine at the port | One paused guest would cost every full cap |
| Guard only a port's own queue | The prototype's member got 129% |
| **While some queue is held up, give packets a receipt with their caps** | Chosen. Each device takes its own queue's surcharge, so the daemon needs no map of what lies below what |

A packet that could not pay its surcharge used to be dropped. Now it has been billed by then: 3.67 MB were billed for 3.23
that arrived. Taking a bill back could make a total fall between two readings. So the packet goes on, and later ones of its
cap pay and are dropped before their bill. Doing that only for packets that had come in at a port left two faults: gaps
below a VXLAN port, and 111% for a flooded flow whose other copies went on. One rule for all packets mended both.

## What failed

- **Tracing at an IFB device.** A copy forgets that it was coming in, so the device sent members' uploads back out.
- **Believing any device below a port.** A mirror's slow target reported losses, and 46% of a download went unbilled.
- **Knowing the machine's packets by their socket.** A bridge's copies have none. They now get a stamp, which is a time long
  past, so that a queue without a program passes them too.
- **Taking every packet from an IFB device for one that has paid.** The devices below it see the same incoming device, and a
  block leaked. A new filter now costs a double payment and a gap until the daemon has seen it.
- **Choosing the daemon's thread by the flow.** NAT changes that between a port and an exit, and fragments were overtaken.
  It goes by the member now.
- **Taking a device without Ethernet headers at its word.** IPsec puts the outer one back, so all uploads passed an `xfrm` port.
- **Replacing all outgoing programs first.** In a reload from `attach` to `uplinks`, a few packets met no port. Both hooks of
  the ports now come first.
- **Ignoring an earlier daemon's stamp.** In a reload, masqueraded uploads then passed an uplink as nobody's. They are dropped.
- **A guess that was wrong.** A macvlan's container seemed to get 217% of its cap, and I blamed frames for another link
  address. The cap held: packets that had waited lacked a time of arrival, so the receiver stamped them as it read them.

## What was given up

- Packets that wait for ARP, or for a second member's cap, do not pay again. The first let 203% of a cap leave in a second
  with an ARP queue of 10 MB, fifty times the default. The second let 102% through.
- Fragments that the router makes of an upload are not charged for their headers.
- Under `br_netfilter`, all uploads of a bridge that is a port pay as they leave. A wait before that would cost a translated
  packet its connection, and telling those from the others took 118 lines.
- A guest's datagram that is left to be cut into fragments looks like one to be cut into datagrams, so it is billed 8 bytes
  too much for each.

## What is left

**CPU.** In one profile with no cap full, these took that part of the forwarding core:

| part | % |
| --- | --- |
| The barrier | 7.6 |
| The look-up, which waits for memory | 6.6 |
| Credit, deadlines and clocks | 6.3 |
| The ports' programs: parsing and the bill | 3.6 |
| The guard, and the programs of all other devices | 1.3 |

The daemon took 15% of another core, of which reading the queues was a quarter. So following packets was never the large
cost, as [kernel-speed](kernel-speed.md#the-limit) had found, and the target of 1.3 needs an end to the barrier or the look-up.

**Memory.** The records of packets went, 3.3 MB for each processor. Of the rest, 303 MB are credit and counters for each cap
on each processor, and 134 MB the address table's room. 200 MB would take a cache of credit on each processor in place of the
first, with a way to move its counts that no crash or reader can split, and pages for the second. Neither was built.
