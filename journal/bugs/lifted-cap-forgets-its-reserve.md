# A cap that is set or deeply cut makes no room for an older backlog

**Found by** the tester of the fixes to caps (a model).

**How it shows.** A relay's queue stalls, and its traffic moves away. If the cap was then cut from 1 Gbps to 10 Mbps, a second held 106% when the queue emptied. After a time at `unlimited` it held 108 to 140%, and 161% if the group had no enforced cap at the stall.

**Cause.** A server forgets a backlog that is negligible for the present cap, and only its own traffic makes it look again. Packets that pay no cap are not counted by cap at all.

**Fix.** A server keeps a cap's rates for as long as its queue is stalled, so a later cap finds them. A relay also counts its waiting bytes by slot and direction, whether a cap is enforced or not.
When a cap is cut or set while the queue is held up, it reserves those bytes, once a packet from before the cut has waited for half a second.

**Tests.** `ReservesAndNewCaps.AfterATimeWithoutACap` and `*OfAQueueThatStalledWhileThereWasNoCap`. On real processes, `test_a_backlog_from_before_its_group_had_a_cap_*` went from 139.7% to at most 101%.

**An address that joins a group** during the stall gave 139.7% too. A stalled relay now classifies its waiting packets again when its table changes, at most every 150 ms, and counts them against their new caps as well: `test_a_backlog_from_before_its_address_joined_*`. They are still billed by the table that they passed.
A first version waited for the group's limits to be set, which a change of members does not do.

**What is left.** An attached router knows only the whole queue's bytes, which would stop any small cap that is set during a stall. So it makes room only for a cap whose rate it had followed. Nor does it know whose the waiting packets are, if an address changes group.
