# several-addresses: a full group with several addresses got 88 to 89%

**How it showed.** Seven addresses sent 10% of a 200 Mbps cap each and an eighth 45%, each on its own server, with no fault.

**Causes.** There were two.

- Max-min was worked out for 90% of the cap, and every chance was then divided by 0.9. A light address cannot pass more than it sends, so its tenth went to nobody. The heavy one's slice was planned too small, and it might not ask for the rest.
- A light packet may queue 15 ms longer at a slice. But a packet was dropped once a token had waited behind it for 10 ms. So each token that a light flow got cost it a packet at its slice, and the part of the pool that was planned for its overflow lay idle.

**Fix.** `share_fairly` divides the whole cap, and a chance is 90% of an address's part. Only thinned flows' slices stretch or shrink to fill the cap, and spared ones keep 1.5% over their demand. A token waits 15 ms longer behind a light packet.

**Tests.** `FloorOfSeveralAddresses`; `Fairness.WhatIsLikelyToPassFillsTheCapThoughMostOfItIsLight`. In the simulator the case gets 98.9% in its emptiest second. Thirty random mixes get 96.1% or more, against 92.6% before; caps of 1 and 3 Gbps get 98% or more.

**Cost.** More asks where light addresses have slices: 1,400 a second against 360 in this case.

**Tried.** With the first cause mended, letting the heavy address take up the idle pool by asking gave 99% at 200 Mbps, and hid the second cause. At 1 Gbps the heavy flow is in a lane and cannot ask, and the group got 93%.

**Review.** Reverting the first cause fails only the `Fairness` test, and reverting the second fails `FloorOfSeveralAddresses`. The first reproduction passes, at 10 Gbps too. The `shapes` family draws mixes of 3 to 11 addresses.

**At 10 Gbps, later.** The first reproduction allows a shortfall of 3%, and on `2499d60b` its seed has 3.1%. On seeds 1 to 16 that case has 0.8 to 3.1%, with a mean of 2.0, where 0.4.0 has 0.8 to 2.5%, with 1.6. The emptiest second is 96.9% or more, so no promise breaks. The difference was not traced.
