# Zones, and limits that can change

## The problems

With K at a twentieth of the roster, a dead zone and one more dead allocator left the other servers at next to nothing, since they could not gather N − K pledges. [No rule escapes that trade](bugs/quorum-limits.md), but it can be made to fit real failures.

`min_cap`, `max_servers` and K were also fixed when a region was created, because the proofs assume that all nodes agree on them.

## Quorums by zone

| | to go above the even share | to take even shares without allocators |
| --- | --- | --- |
| K = 5, of 96 | any 6 servers | 91 |
| K = 38, enough for a zone and a few more | any 39 | 58 |
| **`zone`, with K = 2 in each of three** | 3 in each of two zones | 30 in each of two zones |

Two majorities of zones share a zone, and there K + 1 and all but K share a server. A plain K is the same rule with one group, so there is one `ServerQuorum`. A test tries every split of ten servers under random limits.
The price is that one zone alone stays at even shares, even with a majority of allocators in reach. So naming zones changes nothing, and the operator chooses.

The first idea was to derive K and the list of zones from the roster. Both are unsafe. A joining server that raises its zone's K lets the pledges do without one more old server, while a replica that is behind still counts the old number of vouches.
Two joining servers that name new zones make a majority of five with one old zone. So both are stored with the limits, and a server's zone cannot change while zones count.

## Changing the limits

The first step stores the new limits beside the old. Nodes then obey both:

| | while both hold |
| --- | --- |
| Vouches and pledges | need enough by each |
| A server's alone rate | is the lower. It rises only with a new session, as the owner may already have kept back less |
| What an owner keeps back for it | is the higher |
| The lowest cap that may be saved | is the higher. A raise is refused if a cap is lower, or an import is under way |

The second step drops the old limits. The leader takes it 2 s after **every** server that may be forwarding has had a lease under both. K + 1 servers would do for the quorums, as they do for a newcomer. But a server that is cut off keeps its alone rate
for good, and owners would stop keeping that back. One rule for all three limits was simpler than a list of which changes may go ahead. So a dead server holds a change up until it is removed, and `status` names it.

That nearly made a deadlock: with more than N − K dead, the last could not be removed, and K could not fall. A server may now be declared off if the *coming* limits allow it.

A replica may be far behind and still hear servers. It would count vouches by limits that are two steps old, and any one replica's word is enough for a server. So a heartbeat names its limits' version, and a replica counts no vouch from a later one.
While zones count, a server's removal raises that version too, as it [may come back in another zone](bugs/server-returns-in-another-zone.md).

## Checks

The `zones` family plays the storms on three to five zones, with up to three changes of the limits near the faults. The auditor has its own copy of the two rules.
Twelve servers in three zones, of which one zone dies and then a second allocator, pass two thirds of a cap with `zone`, and under 1% without.

At first a rise of the alone rate made every shard take a new ballot. Two of the first 120 schedules then missed the floor, as the new owners waited for servers that had just failed.

## Not done

A region that restarts with only two zones of three still waits for [its witnesses](old-disks.md). With today's promises it must. A change may be on the missing replica, on one that has returned on an old disk, and on half of the witnesses:
the missing third, and a sixth that are on old disks too. A quarter may be, so the two zones cannot rule that out.

Either promise could give way. If a change needed three fifths of the witnesses while a replica is down, a start would need 65% of them. But changes would then stop with half of the servers and a replica dead, so that could only come with `zone`. It is not built.
