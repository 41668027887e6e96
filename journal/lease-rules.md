# The rules of the lease protocol, and the reason for each

[The manual](../docs/developers/leases.md) says what an operator sees of leases. These are the finer rules that `src/protocol/lease` follows. N is the number of servers in the roster, and K is `tolerated_dead`.

## Timing

L and G are in `terms.h`, and the rest in `timing.h`. They are fixed at build time, because every node must agree. The [journal](leases.md) compares other lengths.

| span | value | meaning |
| --- | --- | --- |
| L | 400 ms | A lease runs this long from the sending of one heartbeat that a majority has counted |
| G | 400 ms | The grace after it |
| heartbeat gap | 100 ms | 50 ms unless the server is ready, vouched for and in touch with an owner; 20 ms once under 250 ms of the lease is left, and as a pledge ends. Large rosters and slow answers [allow fewer](overload.md) |
| echo life | 300 ms | A heartbeat counts only if it echoes a younger stamp of that replica |
| owner lease | 300 ms | From a roll call that a majority has confirmed; the owner calls every 20 ms |
| pledge | 400 ms | Given from 200 ms after a lease ends, and polled every 50 ms. Up to 900 ms for [thin shares](#thin-even-shares) |
| a server's start | 1 s | Before it asks for a lease, so that whatever its last process promised or sent is over |
| a replica's start | 300 ms | Before it counts or promises anything; 600 ms with more than three replicas, or if it has neither caught up nor a [restart bound](slow-disks.md) |

## When a server has no lease

But for [answers that are read late](late-nodes.md#late-answers), a lease that has run out never resumes: the next has a new identity and starts with nothing. A server stops asking for
renewal, and only keeps in touch, when:

| condition | why |
| --- | --- |
| It is joining, leaving or stopping | The roster has no room for it yet, or is about to close over it |
| Its configuration is over 1 s behind a majority's | A cap or member change must bind it within 2 s |
| No replica that it reaches has reached an owner for 600 ms | A region with no owner does better on even shares than on frozen slices |
| No majority of serving replicas has answered for 300 ms | The replicas that it still reaches must fall silent about it too |
| It needs a new lease, and a round trip takes over 150 ms | A string of brief leases holds a share without being able to use it |
| Its last lease ended within 2 s, and it misses more than one answer in five | Likewise |
| It misses as many, and after 100 ms still lacks a lease or has not greeted the owner | A new owner waits for each server's greeting or silence |

A server needs only a majority of running replicas, and one of them that reaches the owner. The others may have restarted, lost their disks or missed its joining.
The set of replicas changes by one at a time, and one change follows another by at least 2 s, so any two majorities in use meet.

## The short lease

Each heartbeat also asks for a short lease, which covers the part of a slice above the even share. It lasts 170 ms, or half as long again as the server's
longest recent wait for a renewal, up to L. So a stall or a lossy path lengthens it, and it needs no extra message. The owner has proof of its end within a roll call:
190 ms after a server's death at most, on quick paths. It then hands that part to others.

A short lease that has run out never resumes. The server names the next one to the owner, and uses that part again when the name comes back, behind any cuts that the owner
has made meanwhile. So a lapse on a healthy server costs its large slices and its tokens a round trip, and its even shares nothing. A server that meets a new owner during a lapse gives that part up.

## Clocks that stand still

A hypervisor stops a guest's clocks while it pauses or migrates it, so the guest cannot see its lease end. Its peers can:

| rule | effect |
| --- | --- |
| Each replica reminds a server that has been silent for 120 ms how long ago its last heartbeat came: every 20 ms, and after L every 60 ms | The reminders wait in a socket of their own. The server looks there before each send, and sees that its clock is behind |
| A token without a receipt stays reserved for 160 ms and a round trip after its end | It cannot be used later than its pool books it |
| Each answer says how late the heartbeat came, and a restarted replica says how long it has run | A shorter stop, from 5 ms and a round trip, shows at the next heartbeat |
| A server whose clock has stood still ends its lease and its grace at once | It has a new lease, which starts with nothing, about 20 ms later |
| A replica that has counted no heartbeat for L helps to extend that lease only after others have renewed it | A lease that was proved over is never renewed, whatever the server's clock says |
| Heartbeats and roll calls say how old their echo is | A replica whose clock has stood still forgets its vouches and gives up its owner lease |

Servers remind each other too:

| the server wakes | it learns of the stop from |
| --- | --- |
| out of the allocators' reach | its peers, which take turns to pass the reminders on |
| on an even share, after the allocators' return | reminders that say that others are vouched for |
| on a lease, after its peers went headless | reminders from the peers that collect the pledges |
| cut off together with some peers | their reminders. A server that misses its majority reminds those that follow it in the roster, up to the first that answers. One that has restarted and has no table reminds up to 32 peers of its region file, which shows a stop that lasts until 0.1 s after that start, or 0.4 s on an empty disk |
| in reach of only a few peers, which all reach others | one reminder that each owner has every peer pass on before it reuses the server's slices. If that is lost or put off, from their answers to its own reminders, up to about 180 ms later |
| out of everybody's reach | its wall clock, once the hypervisor or a time daemon has set that forward |

A server that none of these reaches cannot know. The [promises](../docs/promises.md#what-is-assumed) give its bound.

## The owner

Any replica may own the slices, and needs no disk for it: a change of Raft leader moves nothing. It stands with a ballot above any that it has seen,
and owns them while a majority keeps confirming that ballot. A lapse or a change of roster takes a new ballot. Heartbeats and their answers carry the highest
ballot, so replicas that have all restarted learn it from the servers. A server that cannot talk with the owner both ways
sends its slice messages through a replica that can, so every replica announces a new owner to the servers.

A replica stands only once a majority has said that it would promise, as in Raft's pre-vote. The best placed goes first, the leader among equals,
and each next one 30 ms later. A replica's *placement* is how many of each server's last eight heartbeats it answered within 50 ms, in sum. Each server discounts its count by (20 ms + its shortest round trip to any replica) ÷ (20 ms + this one's).

| the owner | is replaced after |
| --- | --- |
| is stopped on purpose, or is being removed | two round trips |
| is known only by hearsay | no wait, if a majority has had none of its roll calls |
| is dead or out of touch | 75 ms. Where roll calls have lately been late, or an owner has only stalled, twice the longest such gap, up to 240 ms. A replica leaves out its own stalls |
| has under half of another's placement, as on a slow path | 150 ms of that |
| has under three quarters of it, as on a lossy path | 1 s of that, once no server would be slow to greet. One replica's challenges for placement lie 1 s apart at first, and up to 32 s if they go on. That spares a stuck owner only for its first second |
| has lacked a saved change for 1 s | it gives up at once |

No replica promises a ballot to one whose roster is older than its own, or than the last owner's. A replica that is 1 s behind the servers
owns nothing, since it would price tokens by old caps and may have missed a change of replicas. Each replica logs when it wins or loses the slices or the lead, and why:

```
a1 info: owns the slices under ballot 2b907e9001: a0 had been out of touch for 75 ms
a1 info: leads in term 10002: a0 had fallen silent
```

Each confirmation lists the servers for which that replica has counted no heartbeat lately. A lease is proved over when
a majority's silences share one span of length L. The owner times an extra roll call for that moment. A server that has lost its lease and stopped asking *waives* the heartbeats
that won it nothing, and the replicas that still hear it count them as silence.

## Vouches and pledges

- A leased server **vouches** in each heartbeat: it will not pledge until 200 ms after its lease ends. Any slice above the even
  share needs K + 1 vouches.
- A server without a lease **pledges** when asked: it will not vouch for 400 ms. Going headless needs N − K pledges of one
  roster, and the newest configuration that any of those servers had.
- Any K + 1 and any N − K servers have one in common, so the two proofs never hold at once.

Servers get pledges through *collectors*. Every server asks the same three of at least K + 3 candidates, stays with one that
has the proof, and moves on if it runs low. Pledges arrive within the grace, so a lost majority takes the fleet from its
slices to even shares without passing through *alone*. A collector that is starved of CPU gives late proofs, and its servers then fall to the alone rate.

### Thin even shares

A packet must be paid for while the pledges last, and 9,000 bytes are worth 691 ms of a 10 Mbps cap on 96 servers. A headless server that holds such a packet
asks its collector for longer pledges. Servers give them only while they hear no majority of replicas, so full service still returns within 2 s.

Single seconds can fall short of such a share:

| cause | example, for a cap of 10 or 12 Mbps | seconds under 90% less one packet |
| --- | --- | --- |
| A lull in arrivals outlasts the 300 ms that a packet may be held | random arrivals at 1.5 times the cap, on 24 servers; on 96 | none; 4% |
| | the same on 24 servers, for a cap that shares packets with another full one | 0.3% |
| A packet is over a tenth of the share. The next may leave only once an old one has left the last second, which for 4 ms lacks both | 9,000 bytes among shorter packets, on 24 servers | under 0.1% |
| | 9,000 bytes only | all |

## Joining and leaving

The leader takes these steps by itself after `tidegate fleet add` or `drain`. A new leader starts each wait afresh.

| from | to | when |
| --- | --- | --- |
| joining | active | 2 s after K + 1 leased servers have applied the larger roster, and cleared their [outage records](../docs/outages.md#servers-that-restart) |
| leaving | stopped | The server says that its lease is over and that it forwards nothing, or the operator says that it is off |
| stopped | removed | 2 s later, and up to 2 s more while another server's lease or grace is running out |

## Limits under overload

[Overload](overload.md) and [full links](full-links.md) say how each was found.

| remedy | limit |
| --- | --- |
| Extra heartbeats | The whole roster shares 4,000 a second to each allocator, and a server may save up three. A server whose answers take over 50 ms repeats only a heartbeat that seems lost, and only to save a live lease |
| Answers to a backlog of stale heartbeats | One to each server in 150 ms |
| An allocator's reminders | A silent server always gets its first three. After those, at most 128 servers get one in each round, in turns. One whose lease and grace are over gets none while its heartbeats keep coming late |
| A cut-off server's reminders | Within 5 s of an answer that took over 50 ms, the whole roster shares 600 a round, until twice that time has passed |
| A reminder that every peer passes on | Each server that turns out to have been only late puts off the next, by 0.1 ms for each server of the roster, up to 1 s |
| Loading the table at a start | Each allocator serves 32 servers at a time. The others wait in order, and ask again twice a second |
| Polls for pledges | A collector sends leased servers 2,500 a second in all. Without a proof it has 250 a second, and four for each request. No server asks for a proof while an allocator tells it of vouches |
| Connections between servers | Each closes after 3 s without use |
