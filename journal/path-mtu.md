# Path MTU through the relay

## The problem

0.3.0 went by the kernel's path MTU (`IP_MTU` and `IP_PMTUDISC_DO`), and dropped what did not fit. In namespaces, with kernel VXLAN and ECMP to an anycast address, that failed in four ways.
Each figure is from one run.

| case | 077c455 | now | what changed it |
| --- | --- | --- | --- |
| A link of 1,400 two routers away, and 10.0 MB of UDP through four servers. ECMP gives the ICMP errors to one server | Nothing arrived, and 7.66 MB were billed | 10.0 MB arrived. 10.14 MB were billed, as the sender's two fragments each have a header | Probes, and replies to the sender |
| A link is narrow for 3 s. Linux remembers that for ten minutes | 0 of 1,379 packets half a minute later | All. The servers' logs show the MTU back after about 2 s | Ignoring the kernel's memory |
| Tunnels of 1,500 over servers' links of 1,500, and TCP at 50 Mbps | 0 Mbps | 50 Mbps | Replies to the sender |
| A link of 1,000 beyond the tunnel, and 2 MB of offloaded TCP. The sender obeys ICMP, but the server goes on cutting to `inner_mtu` | Not done in 20 s | 0.24 s, against 0.02 s without offloads | Segment sizes from retransmissions |

The last case was found by asking who hears the ICMP error when each link in turn is the narrow one. `tests/network/test_mtu.py` has all four.

## Learning the MTU

Only the last option was built. The others were turned down on paper.

| option | verdict |
| --- | --- |
| Clear Don't Fragment | IPv6 routers never fragment. RFC 7348 lets a tunnel discard fragments, and servers that share an address would share its IPv4 identifiers |
| Send traffic from each server's own address | Tunnels that learn would pin flows to one server |
| Pass errors between servers through the allocators | Servers' paths differ, it stops in an outage, and nothing tells of a repair |
| Try the full size with real traffic every few seconds | Each try loses and bills customers' packets |
| **Probe from the server's own address** | It takes no privilege and no help from the next hop, and finds both the fault and the repair |

Probes go to traceroute's port. On the tunnel's port they would pass exactly the filters that traffic does, but would count as errors at every healthy tunnel for ever.
Each has a new source port, to sample ECMP's paths. A port that has found a narrow link is kept, or that link would be forgotten between lucky draws.

The first version left the source address to the route. That was a wrong guess: with `src` set to the anycast address, as Linux may choose on unnumbered links, the servers did not both learn.
`ProbeSources` now has the machine's addresses take turns in that case.

`IP_PMTUDISC_PROBE` frees sends from the kernel's memory, but `IP_MTU` still reports it, and flushing it takes root. The device's MTU alone would ignore an `mtu` on the route.
So when the route shows a time of expiry, the server asks netlink for the table's own entry (`RTM_F_FIB_MATCH`).

## Telling the sender

A server has no inner address, so the error comes in the name of the packet's destination. It goes straight to the tunnel that sent the packet, since a gateway would ignore a frame that is not for its MAC address.
The first version limited replies exactly as ARP, at 50 a second for a MAC address. But one connection drew ten replies, and all senders behind a border share one MAC address. So the limit now goes by the pair of addresses.

Packets that no error can shrink are still dropped: IPv4 without Don't Fragment, and IPv6 of up to 1,280 bytes. Passing them would mean fragmenting, and a server leaves packets as they are.

## Offloaded TCP

Reading the ICMP error on its way back would work with one server only, as ECMP sends it through any. `SegmentSizes` uses what every server sees: the lengths of resent packets.
It waits until bytes come a third time, because a flow at its cap resends often, and a wrong guess would bill it for more headers. Such a connection loses one retransmission timeout, 0.2 s here.

## What remains

What is sent between a link's narrowing and the next probe is lost and billed, like any loss beyond the server. In a second run of the first case that was 0.2 s of traffic: 9.79 MB arrived, and 10.13 MB were billed with the fragments' headers.

Behind a firewall that passed only the tunnel's port, one of two servers never learned of a narrow link. Now probes that the next hop has not answered for 3 s go to that port too, and both learn.
The answer must come from the next hop's own address, since a firewall that rejects also says "port unreachable". The first version sent those probes only while traffic was being forwarded.
A server that refused all its traffic as too big then never probed the link, and took 10 s longer than its peer to see it mended.

That firewall's test then failed in two runs of the whole suite, and never alone. I suspected Linux's limits on ICMP, or a starved server. The cause was two constants: a link that traffic finds is believed for 2 s, and the probes changed port only after 3 s.
The test swaps one firewall for another, and on a busy machine a probe could get its answer in between, which began those 3 s again. A test that waits for an answer and then raises the firewall failed at its first run.
Now such a link sends probes to the tunnel's port at once. A longer belief would also have done, but would slow every repair.

Where probes are blocked on both ports, a server learns only from those ICMP errors about its traffic that reach it. Routers that ration their ICMP errors were not tried, as Linux does not ration these.

## Marking those bills

A server that learns of a narrower link now marks that second as a gap, if it has sent longer datagrams in the last 5 to 10 s. In an interval's first 10 s it marks the one before too.
Where the link's errors are blocked, the next hop's answers still show it. After 3 s without one, the server also sends a probe as long as its traffic, and then a short one. Three answers in a row to short ones alone mark the second, and so does each further one.
It does not refuse packets on that evidence, as a filter of long probes would then stop sound traffic. `test_what_a_link_drops_until_*` and `test_so_is_what_it_drops_*` show both.

Where all ICMP is blocked, the server receives the same whether the link is narrow or not. A gap there would mark every bill of such a network.
