# The region's clock went back, and servers recorded nothing

**How it showed.** Two independent testers found it.

- Most allocators' machines were paused for 30 s, and their monotonic clocks with them. Usage then lacked 23 s of traffic with no gap, and a server that crashed lost all of it under a gap of 1 s.
- A region was created anew on wall clocks an hour behind the lost one's, with the servers' directories kept. It billed nothing, with no gap.

**Cause.** Every node followed the allocators' median, backwards too. A server takes no sample until the clock has passed the end of its record.

**Fix.** A clock can stand still but cannot gain, so the later readings are right. A replica also asks eight servers in each round. It moves forward to the latest reading that a second node or the wall clock bears out.
It moves past a server's record if the wall clock bears that out, or if the server was in its roster when it started, under an hour ago. A server whose record stays ahead holds its samples for 20 s, and then drops that part of the record.
A server waits three rounds before it follows the replicas back. A step of its own wall clock makes a node ask at once.

**Tests.** `StallTest.*` and `FutureRecordTest.*` in `telemetry_test`.

**Cost.** Sixteen more small messages for each replica every 5 s.

**Review.** The first fix moved the clock past the records of any two servers. An independent tester added two with disks from another region, and took a running region 40 days ahead. One such server alone was still billed nothing, with no gap. The rule above replaced it.

The same tester paused a server in an outage. It stayed behind, and billed new traffic to an interval that had ended. Without a majority a server now asks three peers too, and moves forward by the replicas' rule. It also asks as soon as it has lost a lease.

**Second review.** Another independent tester found two new bugs in that rule, and one old one.

| what happened | cause | now |
| --- | --- | --- |
| All nodes but one server were paused for 70 s. That server then restarted, and 5,000,000 bytes were not billed | It dropped seconds that the replicas had booked, and no book takes a second twice | It drops nothing until a replica has asked for its statements, and nothing if one has booked past the clock. It waits for the clock instead (`StallTest.AServerThatRestartsAhead*`) |
| After a rolling restart of the allocators, one server's records took the region 40 days ahead | Each restart counted as a cold start | A replica that takes the time from others waits only for the latecomers that they still wait for (`FutureRecordTest.*`). A first fix spared only one that found a majority with the time |
| A server that was paused in an interval's last seconds billed to it with no gap in the next | Its own clock crosses the end before it learns of the leap | The gap counts from the last time that others confirmed its clock (`StallTest.WhatAServerFilesEarly*`) |

**A server that wakes with every clock behind** billed up to 5 s to the earlier interval, until it next asked for the time. Its lease finds out within a round trip, so the lease now tells the recorder.
The traffic so far is sampled there and then, and alone goes to the time before the pause. The server asks replicas and peers at once, and moves when two are ahead, without waiting for the dead (`WakingServerTest.*`, and `WakingMachine.*` for the daemon's part).
What it forwards before its lease finds out still goes to the earlier interval, as [nothing tells it of the pause](cut-off-wake-leaks.md). So the later one keeps its gap.
