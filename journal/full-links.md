# Servers behind a full link

## The problem

[On separate machines](shards-on-separate-machines.md), the 84 servers of one host fell behind during an import. Four minutes later they had no lease, held 23,000 TCP connections and sent twenty times their usual packets.

The guess was that the feed asks ever new peers. It did, but that was the least of it. Several remedies each had a limit for one server in trouble, and none for many behind one link. Their messages filled the link,
and a server whose round trip is over 150 ms gets no lease. So the trouble outlived its cause.

## The causes

The counts for that host are worked out from the code. The first two match what was seen there.

| cause | on that host | change |
| --- | --- | --- |
| A server without a lease goes round the candidates for a proof, and a quarter of the roster are candidates. Each that has no lease either polls the whole roster | 21 collectors × 2,500 polls a second, and up to 16 times that once the answers are lost | No proof is sought while an allocator's answers tell of vouches, since none can exist. A collector without a proof has 250 polls a second, and four for each request |
| A server that lacks the allocators' time asks three new peers every 5 s, and no connection was ever closed | 84 × 144 peers × 2 directions = 24,000 connections | A connection between servers closes after 3 s without use. A starting server, which asks ten times a second, changes peers once a second after its first |
| Allocators took a server whose heartbeats came late for silent, and reminded it directly and through peers | 100 a second for each server, beside 30 answers | Once its lease and grace are over, it gets no repeats while new heartbeats come |
| A heartbeat that was 80 ms later than the last set its server reminding the whole roster | Up to 1,000 every 20 ms from each server | After a slow answer, the search widens only when a reply could have come |
| After two time-outs, the feed went through every peer that had ever been ahead before it came back to an allocator | | It keeps the next four in the roster |
| A peer's word that its deltas were gone threw away those that an allocator was slowly sending | | It is ignored while that allocator delivers |
| A message that took over 0.5 s was asked for again and again, and a snapshot was dropped if one chunk took 5 s | | A server that is behind tries once more, and then waits for as long as bytes arrive. A snapshot waits 60 s for a reader |

A collector's budget follows its requests because a proof needs most of the roster to be without a lease, and all of those ask. So a real outage pays for its own polls, and needs no detection.

## Reproducing it

Of 160 real servers on three cores, 24 sat in a network namespace behind a link of 3,000 packets a second each way, with a queue of 1,000. They usually send 800. The link was cut during an import of 30,000 groups and 300,000 members, and then mended.

| build | all 24 leased after | datagrams that they tried to send, a second | their connections |
| --- | --- | --- | --- |
| `47080383` | not in 45 s, and no change had arrived | 73,000 | 2,242 |
| The collectors' budget alone | the same | 17,000 | 2,265 |
| All changes, three runs | 17, 17 and 25 s | 2,400 to 4,600 | 149 to 200 |

In an earlier run with no cut, and all but the change to the allocators' reminders, the servers caught up in a minute and still had no lease: reminders were then 2,000 of the link's 3,000 packets.
The other changes were not run alone. In `OverloadOfAHost.*`, 34 of 400 servers usually send 1,020 messages a second. Without the changes they send 8,500 while they are behind, and 102,000 while their delay keeps changing.

## What it costs

For 5 s after an answer that took over 50 ms, a server that is cut off reminds only its next 600 ÷ N peers, for up to twice that time. [That leaks](bugs/slow-peer-reminds-late.md), so the first silence in 5 s is now exempt.
Regions of up to 24 servers are not affected.

## What is left

- When a proof becomes possible after a long search, each server stays with the collector that it happened to ask. Dozens may then go on polling, where three would do. This was read in the code, and not measured.
- While any server is behind, each allocator polls the witnesses for it: about 18 datagrams a second each way for each of at most 128 servers.
- The sender drops a connection that makes no progress for 1 s, so a link that others keep that full carries no table by TCP. [Datagrams](bugs/changes-need-tcp.md) are then tried.
