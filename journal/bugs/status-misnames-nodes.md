# `status` and the page gave nodes the wrong state

Fixed. The table is for five servers, K = 2, and three allocators on loopback.

| steps | before | after |
| --- | --- | --- |
| Cut one replica off, and ask it | Five healthy servers `silent` and not ready; the page called the other replicas "not serving" | `unknown` |
| Cordon a server | A green chip | `s1 cordoned`, in a colour of its own |
| Kill three servers, and send 8 Mbps under a cap of 10 | 75% dropped "because s0 had no lease", above `leased`; `status` named only the dead | Both say that every cap is held to even shares |

## Unknown or silent

A replica calls a node silent only if others miss it too: it must reach a majority, and have no word that the leader (for a replica) or another replica (for a server) hears the node. The page used to apply half of this rule, to servers only. The API now applies it, so every client agrees.

The cost is that the last replica alive calls its dead peers unknown. It cannot tell that from being cut off.

An allocator's `healthy` stays a boolean, with `health_known` beside it, since a null could break typed clients.

## Even shares

A slice above the even share needs vouches from K + 1 servers. Without them a server keeps its lease, but counts its drops as `no_lease`. That name stays in the API and the metrics, which alerts depend on.

`explain` could have inferred the state from `no_lease` drops in a leased second. But the second in which a lease returns looks the same. So servers record the state, as a further value in the existing column of lease states.

Tests: `TooFewServers.*`, and `tests/monitor/page_changes_test.cpp`.
