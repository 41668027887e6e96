# A cap that is set or deeply cut makes no room for an older backlog (open)

**Found by** the tester of the fixes to caps (a model).

**How it shows.** A relay's queue stalls, and its traffic moves away. If the cap was then cut from 1 Gbps to 10 Mbps, a second held 106% when the queue emptied. After a time at `unlimited` it held 108 to 140%, and 161% if the group had no enforced cap at the stall.

**Cause.** A server forgets a backlog that is negligible for the present cap, and only its own traffic makes it look again. Packets that pay no cap are not counted by cap at all.

**Test.** `ReservesAndNewCaps.KnownIssueAfterATimeWithoutACap`.

**Not tried.** A server could look again at each cap that changes while its queue is held up. It would have to go by the queued bytes alone, as it no longer has the rates.
