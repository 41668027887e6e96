# A slow queue cost a small cap with room its packets

**Found by** the tester of connectors (a model).

**How it showed.** 10% lost at 1 Mbps under a cap of 2, and 15% at 8 of 10.

**Cause.** A packet that is picked for the surcharge cannot wait, and was dropped whenever its cap had no lane.

**Fix.** It passes, and leaves a debt, which the daemon adds to the cap's next packet. A cap may owe for one packet at a time.

**Test.** `Queues.test_a_slow_queue_costs_a_small_cap_with_room_next_to_nothing`.

**Cost.** A second can hold one packet more. The tester's scenes then lost nothing at 1 of 2 Mbps, but still 2% at 8 of 10, where the surcharge nearly fills the cap. An offloaded packet may owe only half a percent of its cap's second, and is otherwise dropped as before. A packet between two members pays one's debt at both caps. Without that, `test_nor_does_it_cost_two_such_caps_more` lost 11%.
