# Fitting an ordinary network

## The problem

With kernel VXLAN, ECMP and 1,500-byte links, IPv4 was dead without static neighbours, and TCP could not connect until transmit offload was off.
All flows left from one port, the outer DSCP and ECN were erased, and oversized datagrams were fragmented.

## Source ports

A raw socket could copy the sender's port, but needs `CAP_NET_RAW`, which the units drop, and cannot use UDP segmentation. So a server has a pool of
sockets, picked by the sender's address and port. Each takes a port only when it first sends, because 1,000 servers on one machine would otherwise
need 64,000. Hashing the inner flow would also spread a sender that uses one port, but would break up the trains of every such sender.

The first version (7ebb28a) kept batches of 64. With one flow, or flows in trains, it cost nothing that could be measured. With interleaved flows
it lost segmentation altogether, which the socket benchmark does not show. This is one flooded thread's CPU time for a packet, with 256 flows in random
order, on loopback. Each is the median of three runs on a 32-core EPYC virtual machine at a load of 20 to 30.

| option | largest batch | 1,400 bytes | imix |
| --- | --- | --- | --- |
| One port (39e22d0) | 64 | 1.09 µs | 2.32 µs |
| 64 ports (7ebb28a) | 64 | 3.10 | 3.51 |
| **64 ports, reading on to 8 packets for each** | 512 | 1.59 | 2.71 |
| 64 ports, 16 for each | 1,024 | 1.33 | 2.59 |
| 32 ports, 16 for each | 512 | 1.33 | 2.73 |

The last two differ from the choice only in constants. A batch of 1,024 takes up to 2.7 ms, over half of the 5 ms that one may be on its way out. Half the ports
buy little on mixed sizes. Only a backlog of many flows is read on, so other traffic is batched as before.

Sending socket by socket reordered an inner flow whose outer port varied, which 39e22d0 had kept in order on one thread. Choosing the socket by the inner flow,
or by the flow's first packet in the batch, would give unsteady or equal ports to flows that the tunnel tells apart by more than their ports. So the writer notes each
inner flow's queue, and sends that queue early if the flow turns up in another. Only such a flow pays. In `socket_bench`, with 64 bytes, two runs gave 54% and 50% of the bare forwarder
before, and 52% and 63% after, on a host at a load of 25. Across threads or servers such a flow has no order to keep, as the outer port chooses those too.

## Offloaded packets

A UDP socket learns neither that a checksum is unfinished nor the segment size of a tunnelled TCP packet: `UDP_GRO` reports a size only for UDP segments,
and the kernel cuts those up before delivery anyway. The checksum field gives the first away. For the size:

| option | why not |
| --- | --- |
| Detect it, and name `ethtool -K` | Every sender would need changing, and stock hosts would stay broken until then |
| The next hop's MTU | With jumbo links under a 1,500-byte overlay the segments die further on, and the sender already uses the MTU that ICMP would tell it |
| The MSS from the handshake | It needs state for each flow, and the two directions cross different servers |
| Always 1,280 | Safe, but 0.5% more headers, and the receiver's acknowledgements no longer match the sender's segments |

A server recognises whole multiples of the usual sizes, and falls back on 1,280. A wrong match takes a chance of about one in 1,400 for each size, and costs a retransmission.
One iperf3 flow through a 100 Mbps cap got 94 to 96.5 Mbps in each direction and family, with no retransmission.

## ARP

Charging ARP to the sender's group would need no limits of its own, but a full cap would then lose its gateway. One limit for each tunnel endpoint lets a
tenant silence its neighbours, and one for each claimed address is escaped by forging. So a packet needs room under all of its names at once.

## Dead neighbours

Datagrams that wait for ARP stay charged to their socket. A socket for each peer would end `sendmmsg` batching, the largest cost of a big leader. Moving
peers aside once they fall silent leaves a gap after a flush of the neighbour table. A full socket is the fault itself, so that is the signal: the rest goes through a spare.

## Draining

Making SIGTERM linger would slow every stop, and could not know the routers' timing. A cordon is a step of its own, kept in the roster so that it outlasts the restart, and the server says
when packets have stopped. In the simulator, the second of a drain fell 23% short of a full cap; with the slices handed back at once it falls short by nothing.
