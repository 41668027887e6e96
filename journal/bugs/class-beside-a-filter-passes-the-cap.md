# A shaper's class passed a cap, on a device with another outgoing filter

**Found by** the known issues of 0.4.0.

**How it showed.** A slow class sped up, and its backlog left on top of a full second.

**Cause.** A filter can erase the mark of a [probe](../attached-queues.md#probes), so such devices had none.

**Fix.** There, a probe is known by a hash of bytes that its first segment keeps: addresses, ports, the IP number or flow label, and TCP's sequence number or the start of UDP's payload.
Stuck probes count only once some probe of that device has been seen to leave, or a filter that rewrites every packet would slow all caps. Devices with a tc redirect are still not probed.

**Still open** behind CoDel and its like, beside a redirect, for a flow whose packets are all alike in those bytes, and while no allocator divides the cap.

**Tests.** `test_keeps_the_cap_behind_a_class_beside_another_filter`, and `test_known_issue_keeps_the_cap_behind_a_class_*` for a queue that drops old packets.

**Cost.** Seven small reads of each packet while a class is slow, which were not timed. By reading, if a filter rewrites or diverts only some packets, their caps are taken to wait in that class, and lose as much.

**What failed.** A build probed behind queues that drop old packets too, as long as only slow classes dropped any. The known issue's fullest second fell from 124% to 93%. But a probe that another host's flood pushes out seems to wait on. Its cap had nothing left in the class, and got 85% where it had 93% (one run each). CoDel, which drops in every busy class, was not tried, so that was left out.
