# Which devices are ports, and how the programs get onto them

An attached server now charges a packet as it crosses a *port*. This page is about choosing those devices. Figures are from `scripts/bench-guests` on Linux 7.3, on two cores of a machine that seven other jobs were loading.

## The problem

Release 0.5.0 attached to any Ethernet device, and found out layout by layout what got round it. Testers (models) showed three things:

- With a hypervisor's bridge attached, a guest passed its cap in both directions, unbilled, while `status` was healthy: [bridged-guests-pass-unpoliced](bugs/bridged-guests-pass-unpoliced.md).
- One guest that was off at boot kept the whole host closed: [stopped-guest-closes-the-host](bugs/stopped-guest-closes-the-host.md).
- Each new guest took a reload, and a start with 200 TAPs took 25 s.

## One table

`port_table.cpp` is a pure function of a `Layout`, which is the list of devices and a few sets of them. So kinds that the tests' kernel lacks are tested too. The same function judges a start, a reload and every later change.

| when a flaw is found | what happens | why |
| --- | --- | --- |
| At a first start or a reload | It is refused, with what to name instead | The operator is there, and the old process goes on |
| At a start with the list of the last daemon | As in the next rows | A refusal after a crash would close every sound port too |
| Later, at a device that is no port | That gets the two programs which pass only the machine's own packets | They outlast the daemon, and also stop a container's macvlan, which no forwarding hook sees |
| Later, where closing would stop a sound port | Each second is a gap | Cutting off a whole LAN is worse than a marked bill |

The barrier sees a tunnel, and not the new port below it. So a tunnel forwards nothing after a stop, or from a second after a crash. The barrier holds a new port only where the machine routes or bridges. Open vSwitch and containers' macvlans and ipvlans pass it by, so traffic there before the programs is a gap.

Either way the text goes with the heartbeats, so `status --check` fails and prints it. Below level 3 it only points to the log. The server stays ready, as its peers most likely have the same flaw.

## What the devices alone cannot tell

A bridge with two veths looks the same whichever is the uplink. So three signs come from the packets, at devices that the daemon has marked:

| sign | at | it means |
| --- | --- | --- |
| A member talks with a non-member | an unlisted TAP, an unlisted veth on a bridge, or an encrypted tunnel without a default route | that device should be on the list |
| The same, from the other side | an encrypted tunnel behind `uplinks` | it hides members from the uplink |
| A member's frame that has come in at no device, from another link address | any other device | that is a guest on a macvlan |
| A frame between a member and an address outside all of the machine's subnets | a port of an attached bridge | another router is on that bridge |

Only a bridged TAP is then closed. Any other device may be the link to another router, whose members have paid there.

A start also makes the time since the last stop a gap, if it finds a flaw, another program in front, guests on the macvlans or ipvlans of a members' port, or a port without programs that the barrier could not hold.

A forgotten uplink is found by a default route in any table, or by routes that add up to a public /8, as a BGP router's do. One with fewer looks like a members' link, and [shows by its packets](bugs/forgotten-uplink-passes-a-block.md).

A tester (a model) found the first rules too narrow and too wide. A container on a bridge of its own, as Proxmox's firewall makes, passed a block. A bridge was refused for a default route in a side table, though it had one port. And one guest's router advertisement gave the host a default route, which closed that guest's whole bridge, so those routes no longer count.

**Not built.** Refusing `uplinks` wherever a rule masquerades would refuse every host with Docker or libvirt. Reading the tracked connections for members was drafted, and dropped when the programs learnt to charge the source from before NAT.

## Flowtables

The first table refused a flowtable below an attached bridge or VLAN, but 0.5.0's manual shows that layout. Now the lower devices stamp what comes in as unpaid, and charge what goes out without the port's receipt. That is 50 lines of BPF, and it sends nothing through the bridge again. The layouts in which 0.5.0 leaked are refused.

Putting those flows into an empty flowtable of the barrier's would have needed no BPF, as Linux offloads a flow only once. By reading, a flow that expires between the two rules would reach the operator's flowtable, so it was not tried.

## Many devices

One run with 1,000 TAPs on a bridge, and three reloads in it. The host took 0.02% of the processors' time.

| step | time |
| --- | --- |
| From a first start until it is ready. A second of that is the wait for a lease | 2.0 s |
| From the making of a TAP until its first packet passes | 0.07, 0.18 and 0.14 s |
| The longest pause of a guest's traffic in a reload | 0.16, 0.20 and 0.14 s |
| From `detach` until packets pass | 0.3 s |
| Until `detach` ends | 105 s |

- **A wrong guess.** Each attachment at tcx was expected to wait for an RCU grace period, so the plan was to use clsact for many TAPs. On Linux 7.3, a device's two first programs took 26 µs at tcx, and 870 µs at clsact. Only removing one waits. 0.5.0 spent its time in removing the trial program that it put on each hook, and that trial is now made only at clsact. Older kernels were not timed.
- **The barrier.** Writing it with `nft` took 80 to 200 ms beside 200 TAPs, for each new device, and the layout and the programs took 7 ms. Its devices are now in named sets, which the daemon fills by netlink in one transaction. The rule set's generation tells its own changes from those of others, so it runs `nft` only after those.
- **`detach`** first replaces each program by one that does nothing, and removes the barrier. Only then does it remove the programs.
- **Descriptors.** A start kept one open for each program of each device, which would have passed systemd's limit at about 500 devices.
