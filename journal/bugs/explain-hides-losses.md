# `explain` hid what a starting server dropped, and misnamed a shadow group's real losses

**Found by** an independent tester.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A server that restarted and could not reach the allocators dropped 6.2 MB. `explain` said 21 kB, and named nothing as missing. No metric moved. 0.2.0 had named the server | Such a server drops packets without looking whose they are. Since samples are kept until the time is known, those seconds were filed as recorded and empty | A second in which a starting or drained server got packets is `not_recorded`. The metric of lost packets has the cause `out_of_service` | `ExplainTest.NamesAServerThatDropped*` |
| A shadow group lost 5 MB on a server without a lease, "because s0 could not send them to the next hop" | A shadow group's real losses share one column | The summary says that the server had no lease | `CollectedTrafficTest.WhatAShadowGroupLoses*` |
| A shadow group lost 17 MB at a full socket, and "enforcing the cap would have dropped" them | That cause was not listed among those that shadow mode suffers | It is, over the cap too. Where a summary mixes real losses with would-be ones, it says how much was forwarded | `AttributeTest.AShadowGroupReallyLoses*` |

The tester's first and third cases pass. The second wanted the cause `no_lease`, and gets `not_sent`. For a shadow group `no_lease` means bytes that were forwarded all the same, so real losses cannot go there, and the manual lists this meaning of `not_sent`.

**Review.** The manual was taken as right, and the second case was changed: it now wants `not_sent` to equal the lost bytes exactly, and a summary that names the lease and not the next hop. It passes with one thread and with two.
The runbook for `not_sent` lacked this meaning. And if one server had no lease while another could not send, the summary said that both had none; `CollectedTrafficTest.WhatAShadowGroupLoses*` covers that now.

**Cost.** An answer that covers a server's start or stop under traffic is no longer `complete`.
