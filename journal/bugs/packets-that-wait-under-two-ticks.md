# Packets that wait for ARP can take a router just over a strict cap (open)

**Found by** repeated runs of all network suites on an overloaded machine.

**How it shows.** `Queues.test_keeps_the_cap_when_packets_have_waited_for_arp` had seconds of 101.02% and 101.08%, in two of six runs. The limit is 101%. In 222 further trials the fullest second had at most 100.6%, and nearly always began as the answer to ARP came.

**Cause,** by reading. A packet pays again only if it is [two ticks late](../attached-exits.md) at its exit, which is up to 8 ms at 250 Hz. That and a share's burst of 2 ms use up the whole 1%. A kernel with 100 Hz, or a virtual machine whose ticks lag, can then pass it. The two failures left no record that proves this.

**Not tried.** A finer clock would make more packets late, and each of those pays twice. That change was too large for the time that was left. The test is unchanged, and no expected failure provokes the bug.

**Since 0.6.0.** The cap is now defined [at the port](../ports.md#what-was-given-up), so a wait for ARP is no longer made up for at all.
