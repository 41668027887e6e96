# Changes that are too large for an event loop

## The problem

One `PUT` of 200,000 IPv6 /125s took each replica's loop 66 to 163 ms, against an election timeout of 100 ms. It took each
server's loop most of a second, as a /125 is eight entries of the address table. A small command could do the same: deleting such a
group, or cutting 2,000 addresses out of a /32.

All figures are from `scripts/bench-limits`: two servers, three allocators and 30,000 other groups, on a 32-core virtual machine with
a load average of 15 to 30 from other work. Each is one run. A cell gives another customer's emptiest second, then leases lost and
elections.

| call | 39e22d0 | now |
| --- | --- | --- |
| `PUT` 200,000 /125s | 9%, 2, 0 | 98.5%, 0, 0 |
| replace them | 0.1%, 2, 0 | 98.9%, 0, 0 |
| `PUT` 200,000 scattered IPv4 | 95%, 0, 0 | 99.2%, 0, 0 |
| 600 one-address edits of that group at once | 99%, 2, 2 | 98.7%, 0, 0 |
| 24 such `PUT`s at once | 0.1%, 4, 1 | 95.4 to 98.8% in eight runs, 0, 0 |
| cut 2,000 holes in a /32 | 72%, 1, 0 | 99.2%, 0, 0 |
| delete the /125s | 48%, 1, 0 | 99.2%, 0, 0 |
| slowest `/healthz` among 600 readers | 7.2 s | 0.1 s |

With no call, the emptiest second was 100.2% then, and is 99.3 to 99.8% now: the policer was replaced in between.

## Replicas

A command is weighed first, by the table entries of its lists and of the groups that it touches. Its bytes say too little. Working out
the outcome only reads the groups, so a heavy command is planned on another thread. The index of members is then updated in parts, and
look-ups consult what is still to be done. That thread is not the one that writes snapshots: a follower that is 400 ms behind renews no lease.

Staging such a call as an import was not built. A stage copies every group, which takes seconds, and there is only one.

## Servers

| option | result |
| --- | --- |
| Copy the table on another thread, change the copy, switch (9c8abbc) | Held up to nine such groups. From the tenth, at 440 MB, 9 of 17 `PUT`s ended leases |
| Write into the table in force from another thread (1faa0de) | 190 ms at any size while the table has room. But 1.0 to 1.7 s when it grew past 440 MB, half of it in page faults, and leases ended as before |
| **The same, and announce the change so that tables grow first** | No lease lost in 26 such `PUT`s, to about 1 GB. The last three that needed growth got 429 after 2 s |

The wrong guess was that the copy was the cost. It was the growth, which both of the first two did while the server was a version behind,
and a server may be behind for only a second.

## Floods

One heavy change at a time from each replica was not enough. With 449,000 groups, three at once left servers a second behind, and 24
`PUT`s ended four leases. So a heavy change names the one that it follows, and the log sends back the losers.

A loser's 3.4 MB still pass through the log. That is the likely reason why a flood costs up to 4%, but it was not traced.

## More servers

With 16 servers, replacing the /125s left 80 to 95%. A timer on the replicas' loops showed turns of 64 to 80 ms of CPU. Servers ask
again after 30 ms, and a late request was answered at once, with 4 MB. Pacing those answers, not repeating them, and sending removed
members as gaps brought it to 92 to 96%. That is still more than 2% lost. The next step is to cut large log entries and deltas into pieces.
