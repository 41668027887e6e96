# Changes that are too large for an event loop

## The problem

One `PUT` of 200,000 IPv6 /125s took each replica's loop 66 to 163 ms, against an election timeout of 100 ms. It took each
server's loop most of a second, as a /125 is eight entries of the address table. A small command could do the same: deleting such a
group, or cutting 2,000 addresses out of a /32.

The first figures are from `scripts/bench-limits`: two servers, three allocators and 30,000 other groups, on a 32-core virtual machine with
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

The lanes first waited only for servers. In a stream of edits to the largest group the fastest replica set the pace, and an owner that
planned more slowly fell a second behind and gave up the slices: other groups' emptiest second was 67 to 86% in 3 of 11 floods. No turn was
long, and the replicas' logs of one flood gave the reason. Lanes now wait for replicas too. Replicas tell each other their version only every 200 ms,
which would have made that the time of every heavy change, so they also do so after each. In ten floods since, the worst was 88%, while the generator itself stood still for 53 ms.

## Pieces

With 16 servers, the largest `PUT` still took the replicas turns of over 50 ms of CPU, and pools live on that loop. The command was one log entry
and its delta one message. By reading, a leader's loop copied the 3.4 MB about ten times, and every answer to a server was copied and signed anew.

| option | why or why not |
| --- | --- |
| Pace the answers and do not repeat them (96e0a68) | 92 to 96% left, from 80 to 95%. Each answer is still one turn |
| Sign and parse long frames on another thread | Not built. It leaves the copies in consensus and on servers, and the simulator would not run it |
| Cut one entry over several in Raft | Not built. Snapshots and a change of leader would have to know about half an entry |
| **Save a command as parts in the state, and cut deltas and table chunks (1ef4998)** | Consensus is untouched, and a command that is overtaken does not pass through the log again |

Parts are paced by a timer. A window would bound a turn as well, but would wait for a slow disk once for each window. Even so the largest `PUT` takes about 3.6 s instead of 2.1 s where a write takes 400 ms. Servers pull a delta 1 MB at a time, so a
repeated request costs one window and a download resumes at any node.

One run each with 16 servers, at a load average of 45 to 70. A cell gives the emptiest second of a thin and of a dense customer, and a replica's longest turn.

| call | before (a50f1ab) | now |
| --- | --- | --- |
| none | 99.1, 99.1%, under 2 ms | 99.2, 98.2%, under 2 ms |
| `PUT` 200,000 scattered /125s | 87.7, 92.6%, over 50 ms | 99.1, 99.2%, under 5 ms |
| replace them | 76.3, 73.0%, over 50 ms | 99.0, 98.7%, under 3 ms |
| 24 such `PUT`s at once | 91.8, 69.2%, under 50 ms | 98.6, 97.3%, under 5 ms |
| restore | 97.1, 97.4%, under 50 ms | 98.9, 98.0%, under 3 ms |

The earlier benchmark's /125s were evenly spaced, so their delta was under half the size.

## What else was in long turns

Samples from `perf` were matched with the turns that the loop reported, with 349,000 groups.

| turn | cause | now |
| --- | --- | --- |
| 57 ms, leader | freeing a snapshot that it had sent | freed on another thread |
| 33 ms, replica | a table chunk with 10,000 ceilings | chunks cut through members and ceilings, and are built in an arena |
| 34 ms, server | the limits of all groups at an import's switch | set ahead of it and cleared after it, 4,096 at a time |
| 14 ms, replica | page faults for a stage's first group in a high slot | unwritten pages take no memory |
| 6 to 10 ms, replica | the same limits, for the owner's accounts | unchanged |

Cutting 2,000 holes in a /32 ended 5 and 11 leases of 16. It adds about a million entries, and only lists of added members were announced. The plan
now decides, by the net growth. That plans such a change twice, and spares a replacement the growth that it did not need.

## What is left

Writing the largest replacement into a server's table takes about 260 ms of CPU, and a server may be behind for a second. With 96 servers on one busy
machine, their threads waited 15 to 40 times as long as they ran, and nearly all leases ended. At a load average of 40 to 50, one `PUT` still ended 62 to 84 leases, while replicas' turns stayed under 5 ms. It has not been run on separate machines.
