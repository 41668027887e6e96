# A cap that only delayed packets was never called full

**Found by** the author of the events (a model), who left it as a price of the design.

**How it showed.** A sender that its window holds at the cap loses no packet, so `rates` did not list it as `at_cap`, and no `cap_full` came.

**Cause.** The leader asks servers only for the caps that dropped or marked packets.

**Fix.** A cap whose packets waited, and which forwarded 97% of its rate, is full. One of N servers must then have forwarded an Nth of that, so each also names the caps for which it did.

**Test.** `Rates.ACapThatOnlyDelays*`.

**Cost.** The leader's sweep also reads busy caps whose packets wait. That was not timed.
