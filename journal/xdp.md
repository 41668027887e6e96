# Forwarding in the driver

## The problem

At tcx, most of a packet's CPU is the kernel's own routing. A machine that does nothing else need not pay that. [The manual](../docs/xdp.md) says what was built.

## XDP only speeds things up

The tcx programs already handle tags, tunnels, offloads, the machine's own traffic, the way to the daemon and a dead daemon. A second copy of that for XDP would be a second place for leaks.
So they stay attached, and the XDP program takes only packets that it can finish. Any doubt passes the packet up, unchanged and unpaid. It calls the same `decide()`, and has no rule about caps of its own.

- **One end only.** A packet between two attached devices could pay its source, find that it must wait for its destination, and pay the source again at tcx. Those go up at once.
- **Nothing between two other devices either.** Then all that XDP forwards has met the deadlines, so a device that is renamed under a dead daemon cannot leak.
- **Order.** A packet that goes up waits in a list until the driver's batch ends, so a later one could overtake it. Each core has a bit for each flow that it has sent up, which the tcx program clears.
- **The operator names the devices.** Some drivers run XDP but lose redirected frames, and libbpf 1.1 cannot ask which.

## Routes

| option | verdict |
| --- | --- |
| `bpf_fib_lookup()` | The best design, and my first: no copy, no lag, and rules and full tables work. The kernel refused it, as only programs with a GPL-compatible licence may call it |
| Learn next hops from the packets that go up | Only reasoned about. With 1.5 million members most packets would miss |
| Follow the kernel's notices one by one | Only reasoned about. IPv4 routes vanish without a notice when a link goes down, so it would repeat the kernel's logic |
| Read everything again after any notice, and write the difference into a trie | Chosen |

**The project has no licence, and granting one is its owner's decision.** If the BPF object is ever put under a GPL-compatible one, `next_hop()` becomes one call, `route_list` and `route_copier` can be deleted, and the limits on rules and on the table's size go with them.
That version never ran, so it has no figures and no commit.

The copy lists only what is plainly "send it to this neighbour". Every other route is an entry that sends the packet up, so a gap in my understanding should cost CPU and not a wrong route.
The kernel sees none of the traffic, so it would never notice that a stale neighbour has gone. The daemon has it probe those.

## What the kernel would have done

At first the manual only warned that XDP skips the firewall and IPsec. A test then showed packets leaving in clear under a policy that should encrypt them, and a warning is no fix.
So I went along the kernel's way for a forwarded packet: tc, bridges and bonds, netfilter, the source check, IPsec, the MTU and the qdisc. Each is now an *obstacle*, which empties the copy of the routes.

| option | verdict |
| --- | --- |
| Copy IPsec's selectors into the trie, and keep XDP for the rest | Only reasoned about. It would repeat the kernel's matching, and does nothing for firewalls |
| Ask netfilter for its hooks, which shows every kind of firewall at once | Kernels may be built without that request, as the one at hand was |
| Refuse to start | It misses what is added later, and tcx can carry the traffic anyway |
| Any policy, rule, filter or shaper leaves the whole family to the kernel | Chosen |

A driver's refusal comes only at the end of the batch, to a tracepoint, which would see the whole machine. I had planned to watch `tx_dropped`, but veth counts only the frames for which its ring is full.
So the program also counts what it gives each device, and the daemon compares that with `tx_packets`. A gap alone would leave a black hole in place, so XDP rests too.

Only a trial shows whether a driver takes the program. A successor now makes that trial before it asks the old process to end.

## What it costs

[The figures](../docs/performance.md#attached-servers). In one profile of 5,186 samples, the program had 2,077, the driver 751, waking its thread about 980, freeing frames 290 and the trie 104.
The program is short, so I take its part to be three waits for memory, one after the other: the header, the table's entry and the credit. At tcx the kernel's later work overlaps the last two. Here there is none.

## What is left

| gap | remedy |
| --- | --- |
| Refused frames are billed until XDP rests, as a gap | Hold each batch's bills until the tracepoint gives its result |
| A redirected frame leaves only at the end of its batch, so later packets that go up in that batch might overtake it. This is reasoned, and was never seen | None without a way to flush |
| VLAN tags | Parse one tag, and give each hop its tag |
| Real network cards | None was at hand |
