# Packets that waited for the destination's cap passed the source's

**Found by** a run of CI, in which `test_both_ends_pay_for_what_nat_turns_back_*` had a second of 102%. It passed 15 more runs.

**Cause.** Since [ports](../ports.md), each end of a packet pays by itself. A packet between two members pays the source's cap, and may then wait at the daemon for the
destination's. Those that have waited leave together, on top of a full second of later ones. The guard on queues reads only Linux's counters, and did not know of this queue.

**How it was shown.** A flow fills a cap of 20 Mbps, and turns to an idle member with 24 while the allocator is paused for 80 ms.

| | fullest second, in eight runs each, side by side |
| --- | --- |
| Before | 102.9 to 103.1% |
| With the fix | 99.8 to 100.2% |

**Fix.** The programs note the timer's tick as a packet goes to the daemon and as it is back. `SecondWaits` finds the most of each first cap that waited at one tick, and the owner keeps
that much unused for a second, as for a queue in the kernel.

| weighed | why not |
| --- | --- |
| Pay the first cap again after a wait | Behind a standing queue at the destination, every packet would pay twice |
| Let such a packet wait for only 5 ms | A small cap's packets each wait for a token, and the source has been billed |
| Count the wait from when the daemon reads the packet | That misses a thread that waits for a core |
| Show it to the guard as a device's queue | Every busy cap of the machine would then lose its slow lane |

**A wrong guess** was a step of the wall clock. A watch on that saw none.

**Cost.** A full source gives up as much of a second as it has waiting: 2% for a standing queue of 20 ms. Any packet that has waited at a port's outgoing hook costs one more lookup.

**What is left.** A tester (a model) measured these, with one server. Each has an expected failure, `test_known_issue_nor_*`.

| scene | fullest second | likely cause, by reading |
| --- | --- | --- |
| The router masquerades between the two members with no destination NAT, and the allocator is paused for 0.2 s | 119% | The daemon cannot tell whose the source was |
| The allocator is paused for 0.2 s, runs for 3 or 30 ms, and is paused for 0.9 s | 114 to 115%, in four runs of six | The server goes over to its even share within that second |
| In an outage, another member's traffic to the destination ends | 102 to 105% | Only an owner, or a server's peers, keep its reserve unused. Its own even share is not cut |

**Tests.** `test_packets_that_have_waited_for_the_destination_do_not_pass_the_sources_cap`, `SecondWaits.*` and `BacklogRoom.IsKeptForASecondAfter*`.
