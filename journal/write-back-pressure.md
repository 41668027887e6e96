# Writes keep to the servers' pace

## The problem

A server fetched 128 KiB of changes a round trip, and only [heavy changes](heavy-changes.md) waited for servers. Steady `PUT`s of 4,000 IPv6 members on a 40 ms path
therefore outran the feed, with no fault at all. Every server lost its lease, and an acknowledged new member of a strict group had no cap until they had caught up.

## The gate

Only the last option was built. The others were weighed on paper.

| option | why or why not |
| --- | --- |
| A fixed limit on bytes a second | Too high for a slow link, and too low for a fast one |
| Stop writes once servers lag by some time | Hundreds of callers put megabytes in the log before the first heartbeat shows a lag |
| Answer each write when every server has it | Adds a heartbeat's gap, 100 ms, to every call, and bounds no backlog |
| Every write takes turns, as heavy ones did | Ten writes a second |
| **A window of work that follows the servers' speed** | Costs nothing while servers keep up, and bounds the backlog on any link |

A change's *work* is its delta's bytes plus the table entries that it writes. Each replica has the whole log and every server's version from heartbeats, so it knows the backlog
whichever replica took the writes, with no new message. The window is 32 KiB plus what the servers applied in the last 300 ms. `config/feed/feed_backlog` measures, and `node/write_gate` decides.

| rule | reason | with only this rule taken out |
| --- | --- | --- |
| A write enters the log only while the backlog is within the window, and gets 429 after 2 s | Servers keep their leases | 6.4 of 15 server-seconds had no lease, at 1 Mbps |
| Its answer waits until it is within two windows | One write may be many windows long, and replicas may take the same room | A 1.7 MB write bound 4.2 s after its answer, at 4 Mbps |
| The backlog is that of the slowest leased server, or of the median server if that is worse | One stuck server stops counting when its lease ends, but a fleet without leases still counts | not measured |
| While any other server is behind, writes that are not small get 128 KiB a second, until it has stood still for 30 s | It can catch up, and cannot stop writes | A restarted server on 5 Mbps, among others on 20, had no lease after 23 s |
| Small, medium and heavy writes wait apart, and small ones always get 24 KiB a second | A cut of a cap does not queue behind a flood | not measured |

Changes to the fleet skip the gate, so that a slow server can be drained.

## The feed

A request now says how many batches its answer may have: 1 after a time-out, then 8, 64 and 128. The replica still keeps nothing but the request.

The first version kept batches of 128 KiB, and the gate alone did not save the leases on slow links. A server asks again after 30 ms, so most of the link carried copies.
These figures are from `WriteFlood.*`, each of which floods three servers for five simulated seconds.

| step | 5 Mbps, 300 writers: writes saved, slowest to bind | 1 Mbps, small writes |
| --- | --- | --- |
| The gate, and up to 16 batches of 128 KiB | 198, 1.0 s | 723, 4.8 s |
| Batches of 16 KiB, and a wait that grows with every 16 KiB of copies | 348, 0.5 s | 2,703, 2.1 s |
| A least window of 32 KiB in place of 64, and batches kept if they come out of order | 346, 0.5 s | 2,076, 2.1 s |
| A batch that overlaps what the server has is ignored | 346, 0.5 s | 2,604, 1.0 s |

The wrong guess was that the window was too large. A trace showed two chains of requests: a late copy with a little news made the server ask again while its last request was still being answered, and so on for good.
The pieces of a heavy delta had the same fault, so a piece now says where its answer ends. With 5% of messages lost, a write took up to 1.1 s to bind, so a gap among the batches now ends the longer wait.

## Real processes

Four servers, three allocators, the writers and the traffic shared four cores. Each row is one run. The bystander fills a cap of its own on one server.

| round trip, members of a `PUT`, writers | `PUT`s a second | a new member bound after | bystander's emptiest second |
| --- | --- | --- | --- |
| 40 ms, 4,000 IPv6, 8, in 0.3.0 | 80, all that were offered | 13.1 s, at 481% of its cap | 3% |
| The same, with the gate | 80 | 0.0 s | 99% |
| 120 ms, 4,000 IPv6, 16 | 57 | 0.2 s | 98% |
| 40 ms, 2 IPv4, 32 | 2,999, all that were offered | 0.0 s | 99% |
| 40 ms, 50,000 IPv6, 8 | 7 | 0.2 s | 91% |
| 40 ms, 4,000 IPv6, 64; two runs | 123, 119 | 0.1 s | 47%, 25% |
| The same, with rests; two runs | 104, 103 | 0.1 s | 90%, 87% |
| No delay, 4,000 IPv4, 32, in 0.3.0 | 281 | 0.4 s | 0% |
| The same, with the gate | 216 | 0.0 s | 67% |
| The same, with rests too | 217 | 0.0 s for a cut | 94% |

Where processors were the limit, a server applied a long answer in one stretch, and the bystander had gaps of up to 280 ms though leases held. A server now *rests* after each batch for as long as it took. The longest gap is then 59 ms.

## What is left

- One write that takes a link over a second to carry still ends the leases behind that link. It is not acknowledged until it is about to bind. Keeping the leases would need the delta to be sent before the change is saved.
- A minority of servers that have lost their leases do not hold back answers, so a change binds there only once they have caught up.
- `DoubtedTable.KnownIssue*` and `UndoneRaise.KnownIssue*` drop the missing deltas for good, so no pace of writes changes them. Letting such a server go by its table because a peer has the same version
  was considered and not built: if that version holds a raise that was undone, one more server would pass the cap. The undone cut cannot be told from one that stands until the undoing arrives.
