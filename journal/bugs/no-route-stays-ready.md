# A server without a route stayed ready

**How it showed.** With `ip route add unreachable NEXT_HOP` on one of three servers, 66% of the cap arrived, for good. The server was ready, kept its share, and billed what it lost.

**Cause.** The probe for the next hop's MTU saw the missing route and took it for an unknown MTU. Only a counter heard that the kernel refused each send.

**Fix.** The probe says that there is no route. Forwarding threads then drop that hop's packets before policing, so they are no demand and no usage, and count them as `not_sent` for the group and `no_route` for the server.
The control thread probes by itself, since routers send nothing to a server that is not ready. It logs the change and fails readiness, which reaches `status` through the heartbeats.

**Tests.** `tests/network`: `test_a_server_without_a_route_is_not_ready_and_bills_nothing_that_it_loses`.

**Cost.** One more probe of each next hop every 200 ms. A server with two next hops is not ready while either has no route.

**Review.** The first reproduction passes. Nothing was found beyond the two cases above.

**Review.** Two twins were reproduced in namespaces. Behind a gateway that answered no ARP, the kernel took every datagram and sent none, and the server stayed ready. Behind its own firewall it stayed ready too.
`daemon/relay/hop_watch` now asks the kernel for the neighbour's state, on a thread of its own since that call can wait for a lock, and watches for a second of refused sends. An empty datagram confirms a firewall, and finds the end of either fault.
A firewall may forbid that datagram and pass real ones. So that verdict only fails readiness, drops nothing, and lapses after 30 s.
`test_a_server_whose_gateway_is_dead_*` and `test_a_server_whose_firewall_*` failed before. They cover IPv4. An IPv6 neighbour or gateway, and an IPv6 gateway for IPv4, were each noticed in a run by hand. It costs a thread and two netlink calls for each next hop every 200 ms, and was not timed.

**Not covered.** A loss beyond the first link. ICMP errors were not used: anybody can forge them, and one would withdraw a server.

**Review.** An independent tester broke the watch on neighbours twice, each time stopping traffic that had passed before. With a rule that routes the tunnel's port another way, it judged by the wrong gateway. Behind a firewall that forbids the empty datagram, it never recovered.
The kernel's tables now only raise a suspicion. The verdict needs the empty datagram itself to be waiting in the kernel, and ends when none is. `test_a_dead_gateway_that_datagrams_do_not_take_*` failed before. In those two setups a dead gateway goes unnoticed.

**Review.** Another tester stopped sound traffic again with that rule and a queue on the data link: the kernel also holds a datagram that waits for the device, so each look found a fresh one waiting.
The kernel now stamps each as it reaches the device's queue (`SOF_TIMESTAMPING_TX_SCHED`), and a stamp ends the suspicion. `test_a_dead_gateway_*_on_a_busy_link` failed before. Only veth devices were tried.
Asking that one datagram still wait at the next look was rejected, because a flood pushes it out of the neighbour's queue.

**Review.** A review stopped sound traffic a third way. A firewall rule that marks datagrams by their VNI sent the traffic over a live link, and the empty datagram to a dead gateway. A rule by DSCP or source port would do the same.
No stand-in can prove where traffic goes, so the verdict now needs real datagrams to be waiting, with none having reached a device for 2 s. They are stamped only while the empty one is stuck.
`test_a_dead_gateway_that_only_empty_datagrams_take_*` failed before. A server that gets no traffic now stays ready behind a dead gateway until some comes.

**Review.** An independent tester found that a dead gateway went unnoticed where a rule or NAT led to it, as did a rule that led to no route. And a server on an anycast address never came back behind a router that checks sources:
the kernel asked for the gateway in the name of that address, which the router no longer routed.
The watch now asks no table and has no thread. Every 200 ms it looks whether the outlets hold datagrams, and if so traces them. If none reaches a device, each outlet sends an empty datagram, so that every path is tried, and one more goes from the link's own address.
`test_a_dead_gateway_is_noticed_*`, `test_a_server_is_not_ready_where_*` and `test_a_server_comes_back_*` failed before. The tester's cases pass, and so does a route whose paths are all dead.
A real network card always holds some datagrams, so a busy server traces its traffic for 0.2 s in every 2.2; that was not timed, and only veth devices were tried.

**Review.** Another tester stopped a sound server on a busy link by sending three stray datagrams to each outlet. They filled the receive buffer, which the stamps need too. The outlets now drop all input, and where the kernel cannot do that or stamp, the watch gives no verdict. `DataSocket.StrayDatagrams*` failed before.

**Review.** If rules sent the empty datagrams to a gateway that was dead for good, and the traffic's gateway failed for 2 s, the server never came back. While the verdict stands, it now also sends a bare VXLAN header with the outlet, DSCP and network identifier of a datagram that was stuck.
`test_a_server_comes_back_with_its_traffics_gateway_*` failed before. A rule that goes by a datagram's length or inner packet can still tell the two apart. Letting the verdict lapse was rejected: a server behind a dead gateway would draw traffic and bill it again and again.
At first the header went last, and the kernel asked for the gateway in the anycast address's name again, which `test_a_server_comes_back_though_*` caught.

Another run of `test_a_server_comes_back_though_*` failed on a loaded machine, as its packet was not counted as `not_sent`. By reading, forwarding threads heard the verdict up to 200 ms after the server had turned unready. They now read it for each packet: `DataWriter.HeedsADeadGateway*`.

## One dead gateway of several

It lost 577 of 1,000 packets, for good. To withdraw is no answer: servers share their gateways, so all would, and stop the sound half too.

**Fix.** `daemon/relay/dead_ends`. The route spreads flows by their source port, which the server picks. An outlet whose datagram was held for long or lost sends an empty one, and asks for a stamp as that reaches a device.
If it gets no stamp of any kind for 1.1 s, its flows take the other outlets until one comes.

**Test.** `test_flows_go_round_one_dead_gateway_*`. Of 400 later packets 240 arrived before, and all do now.

**Cost.** Behind a queue that is very long or drops, each source port sends an empty datagram every 2 s. A flow may be reordered as it changes ports.

**Review.** The tester of the fixes to relays (a model) saw losses for 4.5 to 7 s. Outlets without traffic were never tried, so half of the moved flows met the dead gateway again. All are now tried once one gets no stamp.

**Not built.** To move a flow whenever its outlet is stalled: behind a slow class, each outlet in turn would add to the backlog.

**Still open.** A firewall that forbids the empty datagram, or a device that refuses all for one of two next hops: `test_known_issue_they_go_round_it_*`, for the first.
And the fix brings a fault of its own. If the gateway returns within 3 s, the packets that waited for it leave behind later ones: `test_known_issue_they_stay_in_order_*`. To move flows only once Linux has dropped those would lose 3 s more of them.
