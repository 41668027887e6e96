# A stopped router dropped the first packet on each core for a new address of its own

**Found by** CI, which refused a commit. Release 0.4.0 has it.

**How it showed.** `Guests.test_so_it_does_beside_an_older_macvlan` failed once. CI's record had no traceback, but the suite took 9 s longer than usual, which fitted a wait of 10 s for the answer to a ping. On six cores the test passed 60 of 60 times, in 5 to 15 s. With each ping sent from another core it failed in the same way.

**Cause.** Without a daemon, a frame for one of the machine's link addresses may be for a new IP address, and comes in. To save a reading of the clock, the entry judged whether the daemon had gone by the time of its core's last policed packet. On a core that had seen none since the stop, the daemon seemed to run. So that packet was policed, and dropped. On 32 idle cores, ten pings in a row can each meet a new core.

**Fix.** `has_daemon_gone()` always reads the clock. The only other use of a core's old time is `charge_fragments_ahead()`, where it can charge one packet for a few headers too many, and bills nothing.

**Test.** `Guests.test_the_router_answers_the_first_packet_on_each_core_*`. It fails at once without the fix.

**Cost.** One more reading of the clock for each packet that comes in to be forwarded.

**Wrong guesses.** A collision in the table of link addresses, and a macvlan that sends no IPv6 announcement. The test had been repeated only on a few cores, which hid the bug.
