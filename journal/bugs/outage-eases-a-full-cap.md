# A cap that stayed full was said to have room as an outage began

**Found by** a tester (a model). 0.5.0 has it.

**How it showed.** A cap was offered 150% throughout. Two allocators were killed, and the log got `cap_eased`.

**Cause.** A cap counted as full if what it passed and what it refused came to 90% of its rate. In an outage most of the cap's room is lost for want of a lease, and those bytes were in neither sum.

**Fix.** They count as offered, as the manual always said. That mends `at_cap` in the rates too.

**Test.** `Observers.KeepACapFullThatLosesMostOfItsRoomInAnOutage`.
