# Journal

Why tidegate is built as it is. Each page gives a problem, the options that were tried with their figures, and the choice. Pages describe the code of their time, and
[the manual](../README.md#manual) describes today's. [`bugs`](bugs) has a page for each bug; the [known issues](../docs/known-issues.md) link to those that are open.

Where a page speaks of a *review* or a *tester*, that was a language model which had not written the code. The [glossary](../docs/glossary.md) explains the other words.

## Sharing a cap

- [core](core.md): Busy flows get slices of a cap, and all others draw on one pool.
- [sharing-rules](sharing-rules.md): The detailed rules of slices and pools, each with its reason.
- [area-and-ledger](area-and-ledger.md): A meter on each server and a ledger on the owner keep every sliding second within the cap. **Partly superseded** by [core](core.md).
- [pools](pools.md): Pools run on the owner, not on servers.
- [cheap-asks](cheap-asks.md): The owner's time for an ask went on cache misses, and what cut it to a third.
- [pay-in-advance](pay-in-advance.md): Thin flows of a cap with room get slices before they ask, and thin slices get lanes.
- [prompt-tokens](prompt-tokens.md): A token that waits for a datagram costs its cap that time. What is left of the loss at peak, and why floods hurt others.
- [loss-and-delay-at-peak](loss-and-delay-at-peak.md): Batches that missed their deadline or passed for trains, and caps that only looked full.
- [fewer-numbers](fewer-numbers.md): Each tuned rule switched off: which went, which are missed, and the floors that were mended on the way.
- [asks-by-frame](asks-by-frame.md): Fewer asks on full caps: a cap that one server carries, pushed advice, short queues, and the window that replaced the brake.
- [short-lease](short-lease.md): What a slice has above the even share is leased for less time, so that a dead server's comes back sooner.
- [early-opening](early-opening.md): A new owner opens the pools once the silent servers' short leases are over, and why that keeps the cap.
- [outlines](outlines.md): An owner records ahead who holds each cap and how long its pool may owe, so that the loss of a zone costs less.
- [lossy-paths](lossy-paths.md): Keeping a cap full when control messages are lost or late.
- [thin-slices](thin-slices.md): A server with too little traffic for a slice asks for tokens. **Superseded** by [core](core.md).
- [tokens](tokens.md): Why tokens were wasted, and what stopped that. **Superseded** by [core](core.md).
- [two-caps](two-caps.md): How a packet pays two full caps at once. **Superseded** by [core](core.md).
- [fairness](fairness.md): Servers list their addresses' rates, and each address earns credit at one fair rate.
- [minimums](minimums.md): An address's minimum is set aside before the fair rate, and only the owner is configured with it.
- [tcp](tcp.md): TCP gets a queue, its queue counts as demand, and sparse flows pass it.
- [fast-tcp](fast-tcp.md): On large caps TCP waits in front of an open lane, which beat early drops and the control thread's queue.
- [one-policer](one-policer.md): One integer function ranks packets everywhere, and a strained server drops for small full caps and floods where it reads them.
- [tcp-at-true-rates](tcp-at-true-rates.md): A simulated sender that backs off, room for UDP above TCP, and what the copy through a TAP costs.
- [slow-start](slow-start.md): A server reports a wish for TCP's slow start, which needs the cap before its mean rate does.
- [shards](shards.md): Several owners, packets between two of them, and how 24 shards came to cost what three do.
- [shard-threads](shard-threads.md): Shards run on as few of an allocator's threads as their work allows, and why not on more. **Partly superseded** by [joint-datagrams](joint-datagrams.md).
- [joint-datagrams](joint-datagrams.md): All of an allocator's threads share one datagram with each server, and where the bytes go.
- [shards-return](shards-return.md): Shards return to an allocator within seconds under any load, and a new owner does not wait for a lossy path.
- [shard-ballots](shard-ballots.md): Each shard has its own ballot, and how the shards are spread over the allocators.
- [moving-shards](moving-shards.md): When a shard may move to even out the load, and what a move costs its caps.
- [concentrators](concentrators.md): Servers that packed their neighbours' datagrams, why they were removed, and runs of 1,000 and 4,000 servers.
- [frame-gap](frame-gap.md): A large region sends news quickly, unless CPU or the network is short, and why loss once kept a full network full.
- [lag](lag.md): How long a full cap's queues are. **Superseded** by [core](core.md).
- [rebalancing](rebalancing.md): When a share is worth moving. **Superseded** by [core](core.md).
- [mass-rejoin](mass-rejoin.md): How an overloaded owner recovers when many servers return. **Superseded** by [core](core.md).
- [sharding](sharding.md): The owner's accounts, split over threads. **Superseded** by [core](core.md).

## Leases and outages

- [leases](leases.md): A majority of allocators renews one short lease for each server. **Partly superseded** by [core](core.md).
- [overload](overload.md): Why lost leases fed a storm of messages, and the limit that each remedy now has.
- [thousand-servers](thousand-servers.md): What fills a machine that runs 1,000 servers, and why a sparse server rests.
- [no-cliff](no-cliff.md): Why 0.5.0 collapsed on a full machine sooner than 0.4.0, and what a late relay sheds.
- [late-nodes](late-nodes.md): How a server that is short of CPU keeps its tokens and its lease, and the simulator's shared cores.
- [lease-rules](lease-rules.md): The detailed rules of leases, each with its reason.
- [owner](owner.md): The owner is elected apart from the Raft leader, and without a disk. **Partly superseded** by [shard-ballots](shard-ballots.md).
- [safe-share](safe-share.md): A server without a lease takes cap ÷ N only on proof from its peers.
- [zones](zones.md): Quorums that tolerate a dead zone, and changing a region's limits in two steps.
- [outages](outages.md): Restarts and uncapped traffic while allocators have no majority.
- [outage-proofs](outage-proofs.md): What a server must prove during such an outage.
- [slow-disks](slow-disks.md): How a restarted replica takes part in leases when disks are slow.
- [pauses](pauses.md): An admitted packet has a deadline, in case the process is paused before it is sent.
- [stopped-clocks](stopped-clocks.md): Reminders tell a paused virtual machine that its clock has stood still.
- [outage-policy](outage-policy.md): When a server goes by the region's standing policy, when it is ready, and why those seconds are gaps.
- [binding-changes](binding-changes.md): A saved change is called binding only once every server has it, and enough have it on their disks.
- [planned-stop](planned-stop.md): A server fails readiness before it stops forwarding, and how BIRD follows that.

## Configuration and storage

- [scopes](scopes.md): Networks and defaults are scopes of an address, exempt peers are a group, and a block is the lowest cap.
- [full-links](full-links.md): Servers without a lease filled their own link with polls and reminders, and so never got one.
- [feed-rounds](feed-rounds.md): A large region gets its changes in fewer rounds, compressed once for all servers.
- [levels](levels.md): Rolling upgrades: how nodes learn the level, and how a replica finds fields that it does not know.
- [consensus](consensus.md): The replicated log is libraft, driven without IO.
- [old-disks](old-disks.md): Servers act as witnesses, so that a replica's old disk loses no change.
- [storage-rules](storage-rules.md): The detailed rules of witnesses, elections and files.
- [config-feed](config-feed.md): How servers are sent the configuration, and the options that lost.
- [roster-deltas](roster-deltas.md): Changes of the roster are deltas, and servers load the table in turn.
- [spreading-changes](spreading-changes.md): The steps by which one change reaches the servers.
- [write-back-pressure](write-back-pressure.md): Writes keep to the pace at which servers apply them.
- [heavy-changes](heavy-changes.md): Large changes are prepared off the event loops.
- [million-groups](million-groups.md): What stood in the way of 1.2 million groups, and what grew with their number.
- [ceilings](ceilings.md): How caps on single members, mapped addresses and serials are kept.
- [plans](plans.md): A group's plan is kept apart from its boosts and suspensions, and the limits in force follow from both.
- [quotas](quotas.md): Where the count of a quota lives, and how it binds within 3 s and never early.
- [customer-tokens](customer-tokens.md): A token that reads one customer, and shows nothing of the others.
- [admin-api](admin-api.md): The API and the operator's commands.
- [transport](transport.md): Which control messages are datagrams and which use TCP; the loopback cluster.
- [keys](keys.md): A secret for each pair of nodes with no handshake, and what a stolen server can still say.
- [two-networks](two-networks.md): A pair of nodes races a check over both networks as soon as an answer is overdue.

## The packet path

- [packet-path](packet-path.md): Each step of the packet path, and its speed.
- [kernel-queues](kernel-queues.md): Datagrams are traced through the kernel, so that its queues break no cap or bill.
- [kernel-path](kernel-path.md): A BPF program polices plain IP, in memory that it shares with the daemon.
- [kernel-pages](kernel-pages.md): How the kernel gets memory for 1.2 million groups, and a small region none for them.
- [kernel-speed](kernel-speed.md): Where an attached server's CPU goes, and what sends packets to its daemon.
- [xdp](xdp.md): The usual packets are forwarded in the driver, by a copy of the kernel's routes.
- [attached-queues](attached-queues.md): Queues, stacked devices and fragments behind an attached server's verdict, and what no counter can tell.
- [memif](memif.md): Why the wire server has its own shared-memory ports, their roofline, and why it has no standby.
- [wire](wire.md): A server between two ports on DPDK: which end pays, what passes free, and how the routers' own sessions cross.
- [ports](ports.md): An attached server charges and bills a packet in one step, at a port, and stamps only the few that it must know again.
- [port-devices](port-devices.md): Which devices can be ports, how ways round them are found, and a start with 1,000 TAPs.
- [attached-exits](attached-exits.md): Until 0.5.0, an attached server charged at the entry, and billed at the exit by a note in the packet.
- [attached-passages](attached-passages.md): Until 0.5.0, a note named a record, which followed a packet through bridges and tunnels to the last exit.
- [standby](standby.md): A second process takes over from an estate in shared memory, and why no cap is passed.
- [handover](handover.md): A server that stops in order leaves its debts to the next process, which need not wait.
- [address-table](address-table.md): The table that finds an address's group.
- [workers](workers.md): Packets are policed on many cores without a lock.
- [whole-batches](whole-batches.md): One call of the library runs a batch, and a missed step is named.
- [cores](cores.md): A faster packet path, and the first use of several threads. **Partly superseded** by [workers](workers.md).
- [wake-ups](wake-ups.md): Fewer wake-ups for a server with little traffic.
- [server-memory](server-memory.md): Why servers' and allocators' memory kept growing, and where it stops.
- [ordinary-network](ordinary-network.md): ARP, offloads and MTU with stock Linux tunnels.
- [path-mtu](path-mtu.md): Probing the path to a next hop, and telling senders of its MTU.

## Billing and explanations

- [events](events.md): Rates are swept from one recorded second, and events are kept in the replicated state.
- [final-events](final-events.md): A cap's events come from recorded seconds alone, up to a mark in the log.
- [usage-in-backups](usage-in-backups.md): A backup holds what one book gives another, so a restore counts no byte twice. Why ceilings have no usage of their own.
- [foreign-usage](foreign-usage.md): Why the operator decides on usage that a server recorded in another region.
- [telemetry](telemetry.md): Where usage is kept, and how bills stay exact through faults.
- [usage-in-backups](usage-in-backups.md): How a backup carries usage, and a restore counts no byte twice.
- [top-talkers](top-talkers.md): The busiest addresses are found by sampling, at a rate for each cap.

## Tools that check the promises

- [checking-tools](checking-tools.md): The checking tools are a program apart from the product.
- [source-size](source-size.md): A search for dead and repeated code found almost none, and what makes the source longer than 0.5.0's.
- [simulator](simulator.md): Whole regions run from a seed, with faults. **Partly superseded** by [core](core.md).
- [load-schedules](load-schedules.md): A second family of simulated schedules, for hard traffic.
- [simulated-bills](simulated-bills.md): The simulator compares bills with the packets.
- [lab](lab.md): Real processes are judged by their packets alone.
- [taps](taps.md): How the lab judges a region on separate hosts. **Partly superseded** by [core](core.md).
- [rehearsal](rehearsal.md): How a region is judged at 600 million packets a second.
- [figures](figures.md): What the lab measures beside lost bytes.
- [testing-the-core](testing-the-core.md): The meter and the ledger are tested against a record of who owns what.
- [independent-check](independent-check.md): A second checker, which shares no code with the first, and its runs.
- [checks-quotas-and-owners](checks-quotas-and-owners.md): An independent check of quotas, tokens, outlines and concentrators.
- [final-check](final-check.md): The last check of 0.6.0: every kind of server, a long run, upgrades, old data and packages.
- [ci](ci.md): A shorter CI that checks as much.

## Records of runs and reviews

- [peak-runs](peak-runs.md): The old core and the new one at peak load.
- [separate-machines](separate-machines.md): The new core on separate machines.
- [shards-on-separate-machines](shards-on-separate-machines.md): 1,000 servers and real faults, and why more threads collapsed a real network.
- [floor-costs](floor-costs.md): What the fixes to the floor cost elsewhere.
- [breaking-fixes](breaking-fixes.md): Attempts to break each batch of fixes.
- [changed-tests](changed-tests.md): A review of every test that was changed.
- [checks-networks-and-keys](checks-networks-and-keys.md): An independent check of two networks, outage policies, keys and the upgrade from 0.5.0.
- [checks-backups-and-levels](checks-backups-and-levels.md): An independent check of usage in backups, quotas and the oldest level.
- [checks-routers-last](checks-routers-last.md): An independent check of second waits, late looks and reloads, and a second reading of the changed tests.
- [guards-checked](guards-checked.md): Fuzzers, sanitizers and limits before 0.3.0.
- [baseline](baseline.md): Early commits against the first working version. **Superseded** by [the current figures](../docs/performance.md).
- [past-figures](past-figures.md): The figures of earlier releases, and the long tables behind the manual. **Superseded** by [the current figures](../docs/performance.md).
