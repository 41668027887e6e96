# A server in the wire

## The problem

Gateways of 100 Gbps and more are hardware routers, VPP or DPDK. None could use tidegate unless someone wrote C. The
DPDK example took only VXLAN, on one port, and had no unit, no package and no setting in the region file.

## The choices

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Which end pays? | The one on the members' side. `PacketHeader::payers` says so, and the classifier drops the other end after it has applied exemptions | *Both, as at a relay:* a packet between two members crosses two wires, and would pay twice. *Blanking the other address, as a router's TAP does:* exempt peers then need a second path |
| Where do the rules for frames live? | In the library, as two more formats of `tidegate_worker_run()`. VXLAN now calls the same parser of frames | *In the server:* VPP's users would have to write them again |
| What passes without being IP? | A list: ARP, LACP, LLDP, and LLC for spanning tree, IS-IS and vendors' own protocols | *All of it:* MPLS, PPPoE and SNAP would carry members' packets past a block |
| How does the routers' BGP pass? | As traffic in no group | *By its port or TTL:* a member on the link can send both, and a stranger can choose a TTL that arrives as 1. *A list of routers in the file:* a session that outlives the lease goes on attracting traffic to a wire that passes none |
| Crossed cables? | A packet every 10 ms is looked up at both ends, and `status` fails if nine in ten have their member on the wrong side | *Charging the other end when the near one is in no group:* anyone could then fill a member's egress cap from outside |
| Who reads the links and counters? | A thread of their own | *The control thread:* a card's driver can take milliseconds, and reminders may wait only 2 |
| A program of its own? | Yes. `tidegate server` becomes it | *A plug-in:* DPDK's start changes the process's affinity and memory for good anyway |

None of the rejected ones was built.

## What failed

- **Without huge pages a buffer takes a whole page of 4 kB,** as DPDK lets none span two. Two threads could not start.
- **DPDK's AF_XDP driver takes a veth for a device with one queue,** since it reads only combined channels. The tests reach two
  threads by a packet socket.
- **Both of those drivers always report a link,** so a server was ready on a device that was down. It now asks Linux.

## What a tester found

| find | now |
| --- | --- |
| AF_XDP takes frames for a dead link, or over the device's MTU, and drops them. 5,000 of 5,000 were billed | The port takes none once it is seen dead, and the time before is a gap. Long frames are dropped before they pay |
| A device that was made anew left the server unready for good | It exits |
| After a crash, `memif`'s socket refused the next start | A dead one is removed |
| `memif` in DPDK 22.11 does not clear a descriptor's flag "more follows". After one frame of 2,100 bytes, 2,000 frames became 337,000 | The server has [its own `memif`](memif.md) |
| A peer with too few queues | It is refused, and the log says why |

Fragments, three kinds of tag, 6,000 damaged frames, exempt groups, ceilings and 91 kills of a peer gave exact bills.

## What is left

- No card has been run.
- The wire has no standby, and does not take one link down when the other fails.
- A stalled receiver leaves up to 2,048 billed frames in each queue, as a card's ring does under any server.
