# A late look at the queues cost a cap with room its packets

**Found by** a run of 32 network suites at once, in which `test_a_slow_queue_costs_a_small_cap_with_room_next_to_nothing` passed 165 of 271 packets. 144 more runs passed.

**How it showed.** Stopping only the thread that reads the queues, for 0.3, 0.6, 0.8 and 1.8 s, left that flow 270, 267, 216 and 199 of 270 packets. The failed run left no record of such a wait, so that it had one or two is an inference.

**Cause.** The qdiscs' counters are behind the kernel's RTNL lock, which the whole machine shares. After a late look, a queue that had held up any packet was charged as if it had stood still all that time. From 0.65 s on that is over half of a cap, and a small cap cannot owe so much.

**Fix.** While the watch is late, a second thread opens a packet socket, which takes no such lock. The exit program puts the time in each member's packet, and the socket's filter keeps each device's longest wait. The next look charges for that, the time before the socket was open, and the last backlog.

**Tests.** `Queues.test_nor_does_it_cost_more_if_the_daemon_waits_long_*`, which passed 203 of 270 before. All four waits above now lose nothing. `test_keeps_the_cap_behind_a_stall_that_begins_and_ends_*` shows that a true stall is still charged.

That second test then failed in 4 of 28 runs beside other routers, as the stall was hardly charged. By reading, the thread had stopped between reading the counts and the clock, so the stall fell into the next look, which seemed to span 4 ms. That fault was older. A look that finds more bytes than a late one before it now takes on that one's wait: `QueueSurcharge.PaysForAStallBetweenReading*`. None of 18 such runs failed then.

**Five more faults**, found by the fixer of queues (a model) in tests that failed while other namespaces kept the lock busy for two thirds of the time:

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A small cap with room lost up to 37% of 3 s | Linux takes the lock again inside the call that reads the list. A tenth of the waiting fell there, so counts from before a wait got the time after it | The clock and the timed waits are read as soon as each part of the list is made | `test_nor_does_it_cost_more_if_the_daemon_waits_*` now pauses the thread in that call. It failed 3 of 5 runs before |
| It lost 17% | A late look's delay was charged twice: in the backlog's age, and as time that the look may have missed | Only the rest counts as missed | `QueueSurcharge.PaysOnlyOnceFor*` |
| A full cap had seconds of 63 to 79%, over a second after a stall | For 2 s after a class was slow, each packet of a flow that does not wait is a probe. Its index took the place of its time, so nothing was timed | A probe's serial is its time of entry. Side by side, the worst of 42 runs rose from 76 to 90% | `test_that_wait_costs_a_full_cap_little_*` |
| A second held 104 to 127% of a cap | A stall that ended during a wait was charged only after the next look, and after all its other checks that take the lock. Its second had mostly gone by then | The thread that times the packets raises the surcharge itself, within 10 ms, at every exit above that queue. A first version missed a macvlan's. A look sets it before those checks, which alone was not enough | `test_keeps_it_too_if_that_wait_goes_on_*`: 111 to 148% before |
| A second held 107%, with each of the watch's requests delayed at random by up to 0.12 s | The first look at a new queue took its counts as a baseline, and so withdrew that surcharge | A new queue with timed waits counts from zero | `QueueSurcharge.SoIsATimedStall*` |

The tester of those fixes (a model) found that one member's standing queue in a slow class then stopped all others during a wait, as it raised the surcharge to nearly the whole.
The raise now leaves out the wait that the last look found in a class, and ends at a half: `test_a_members_slow_class_costs_*`. So a backlog of over half a second that forms and leaves within one wait can still pass a cap. That tester measured 106 to 116%, where the code before all this had 159 to 188%: `test_known_issue_and_if_the_queue_holds_*`. That limit [has since gone](router-passed-its-cap-in-ci.md) for a device that stands as a whole.

The tests of small caps now make their queue before the daemon starts, and fill it after a second of the flow, which they do not count. Their limits are the same.

**Cost.** A thread wakes 100 times a second. During a wait, and for 0.1 s after it, the socket's filter runs for every packet of the namespace. That time was not measured.

**What is left.** The whole wait is still charged if the daemon is paused, lacks `CAP_NET_RAW`, or sees no timed packet because a filter erases `tc_index`, or no member has sent one.
A backlog that a late look finds is taken to have come evenly during the wait, so the first burst into a new queue can be charged for all of it: 0.5 s cost a small cap 17% of 3 s.
If the thread itself is stopped for 2 s between the kernel's answer and the clock, a class with a standing queue can then seem to empty in a rush. A cap with room beside it got nothing for about a second, in 6 of 51 tries. The code from before the five fixes showed that in none of 21, though by reading it can.
A surcharge ends only at a look. So with looks a second apart, a full cap still had only 54 to 78% in the 2.5 s after a stall, which fails `test_keeps_the_cap_behind_*`.
If no packet can be timed, a stall that ends during a wait is charged only from the wait's end, which can be too late for its second.

**What was not built.** A bound on the charge would pass the cap when a driver's reset holds both the lock and the queue. The probes of a shaper's classes end at an upper device, and one that is dropped seems to wait for ever.

## A neighbouring test held the lock

A full run of CI then failed with 153% in `Layouts.test_incoming_queue_and_nat`, which took 2 s longer than usual. A probe of the lock found one hold of 2.6 s in the whole stage, and no other over 0.6 s. It came as the namespace of `test_many_ports_of_an_attached_bridge_*` was deleted, since Linux waits for a grace period for each device's tcx programs.
The `tc` command that ends the layout's stall needs that lock too. So a stall of 0.4 s lasted for 2.8 s, all within one wait, which is the open case above. Beside that test, 6 of 42 runs had 129 to 148%; none of 186 did in the stage that had the one hold.
That test now deletes its ports one at a time, after its checks. No other test changed. On a real router, deleting a container with many devices can do the same.
`test_bird.py` failed once during that experiment, as a route stayed away for 60 s from the very time of such a hold. Probably BIRD missed its hold time of 3 s, and then waited its default minute.
