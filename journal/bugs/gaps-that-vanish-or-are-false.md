# Two gaps that vanished, and two that were false

| case | cause | fix | test |
| --- | --- | --- | --- |
| Every server is wiped before a lost region's usage is adopted. Each one's gap fell from over 400 s to 10 s | The gap came from what a server last said it kept aside, and an empty disk looked like a discard | A server names the regions that it has discarded. If other records go, the book moves the start of that server's account back to them, and books share that | `*.TheGapStaysIfEveryServerIsWiped*` |
| A region is lost, with one server, within 5 s of its start. No gap | The successor's founding is dated 5 s early, so that its own first statements do not look lost | Adopted statements get no such allowance | `BriefRegionTest.*` |
| A server restarts on an empty disk in an interval's last second, and forwards nothing in it. A gap of 1 s | Only a remainder shows that no lost run reached into the next second, and an empty one was left out | An empty disk states it | `LastSecondTest.AnEmptyDisk*` |
| A server on trial forwards just after its first table has come. A gap of 1 s, with an exact bill | Any packet forwarded in a second that began without a table made it a gap | Only packets that found no group count. An attached server still counts all | `Billing.WhatIsForwardedJustAfter*` |

A restart under steady traffic on trial still leaves a gap more often than not, and rightly: in two runs of three, one and three packets passed before the table came, and were not billed.

A replica that misses a discard, and next hears that server on an empty disk, keeps a gap that is false.
