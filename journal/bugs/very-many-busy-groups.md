# very-many-busy-groups: a server with traffic in very many groups loses its lease (open in part)

**How it showed.** An attached server in a region of 1,200,000 groups got 70,000 packets a second, spread over all groups by Zipf's law.
That is about 30,000 groups in each second and 200,000 in twelve. Its threads and the allocator shared one core.
In two runs of three it lost its lease again and again, and forwarded 1 to 6% of the packets for as long as they came.

**Causes.** The thread that renews the lease also does two kinds of work in one go:

- It collects each second's usage. That took 110 ms of CPU, and a lease can be as short as 170.
- It visits every gate when a lease ends, and again when one begins. So one lapse can cause the next.

**What was mended.** CPU milliseconds for 300,000 gates with one worker, in three runs each:

| | a collection | a lapse and a new lease |
| --- | --- | --- |
| Before | 222 to 294 | 218 to 339 |
| The passes prefetch each gate's lane | 258 to 329 | 174 to 222 |
| A collection skips the gates that have only passed packets | 85 to 92 | 203 to 357 |

The lapse now gathers what the collections have left. In one more run of the same traffic, the server lost its lease twice in the first two seconds, and then forwarded 99.6 to 100%.

At 280,000 packets a second it still forwarded nothing for the whole run, with up to 6 s between two changes of its state. So a server that has over 100,000 gates, and finds a lapse after a long turn, now *sheds* the quiet ones.
A gate may go once its debt is paid, a window before it would be at rest, because later gates start without savings. In two runs the server then had its lease back after 6 and 10 s, and 3 s after a pause. It forwarded 54 to 81%, which is what the daemon's one core carried.

| other remedies, only reasoned about | why not |
| --- | --- |
| A limit on the gates | A server that keeps up would drop the packets of all further groups |
| Passes in pieces | Each cut, greeting and deadline would have to wait for the gates that are still behind. A mistake there exceeds a cap |

**What is left.** The server can still lose its lease once a second, until its memory for those groups has been touched. Both kinds of work still grow with the groups that have traffic: `Worker.KnownIssueTrafficInVeryManyGroups*`.
And a group beyond the first 40,000 has no lane after 10 s without a packet, so 20 to 40% of that traffic went to the daemon.

The remedy for both is a lane that needs no gate while its cap is on the default slice. All such lanes would follow the lease and the default slice together, and a gate would take its lane over as if that were full.
That changes what a cut must wait for, so it needs the simulator's proof, and was not built.

## A library that never holds packets

It keeps a gate for every cap, with or without traffic, and shed none. A whole node was run in memory on a clock that followed its CPU time, with one busy group and a pause of 1 s.

| groups | before | after |
| --- | --- | --- |
| 450,000 | next to nothing for 24 s in one run, and for all 40 s in another, with 58 leases | most traffic again 1 s after the pause, and all after 3 s |
| 1,200,000 | not run | most after 3 s, and all after 5 s, in one run |

**Fix.** It sheds the quiet gates beyond the first 40,000 groups as well. They open again, a few at a time, once its lease has held for a second. Until then such a group loses its first packets.

**Test.** `Worker.ThatNeverHoldsShedsGatesToo*`.
