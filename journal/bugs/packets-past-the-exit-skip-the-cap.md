# Packets that were taken past the exits skipped their cap

**Found by** the known issues of 0.4.0.

**How it showed.** With `bpf_redirect_peer()` between two members, 200% of the source's cap passed. After a first fix, 100 addresses still got 433 to 451%.

**Cause.** Such a packet comes in unpaid if it must wait, so that both caps can pay at the exit. It never got there.

**Fix.** Each flow counts its unpaid bytes that no exit has seen. It may have four packets' worth, or 68 for a millisecond, and then waits at the entry. On a device with other incoming programs, its group has such a count too. A flow that no exit has seen comes in unpaid only while the whole group has under 6,000 such bytes, and any other while it has under 68 packets. A group may always have 0.1% of its cap. Missing bytes are forgiven there only at 1/256 of what does arrive. Elsewhere, and behind a queue, they count as dropped once any packet arrives.

More flows now begin to wait at the entry, and [moving their wait](wait-at-both-ends-reorders-flow.md) used to lose packets. So the daemon now keeps those until the earlier ones have paid, and hands them back unpaid.

**Tests.** `BetweenMembers.test_caps_what_another_program_takes_past_the_exit`, `test_caps_the_first_packets_of_flows_*`, and `test_caps_a_flow_of_which_only_a_part_*`, which had 226% while any arrival forgave all.

**Cost.** On a device with other incoming programs or filters, each packet takes one more look-up, and a new flow's first burst to another member can pay its source twice.

**Open.** Flows of which some packets have reached an exit can pass their group's cap by 68 packets together: 103% of 20 Mbps in `test_known_issue_nor_may_those_whose_earlier_*`. Any burst can use that batch, however long the flow has run. It is 256 packets while the cap's other packets keep coming late to their exit, as when they wait for their destination after a pause of the daemon: 111% in `test_known_issue_caps_such_a_flow_if_*`. By reading, each pair of addresses still gets its first packets free if a transparent proxy takes them, or if they are taken beside an incoming queue.

A group's count also begins only once the daemon has seen the other program. Bursts from 100 addresses right after it was attached passed the cap in 4 of 9 runs on busy cores, with 102 to 414% (`test_known_issue_caps_such_bursts_*`). A second later, they did in none of 6.

**What was tried.** A build kept the group's count on every device, so that it need not wait for the daemon. The suites of members and exits passed with it. It was left out, because by reading a few fragments that the firewall drops would then make a group's others pay twice on any router.
The rest is reasoning. A flow could leave a paid deposit in place of this allowance, but many flows could save theirs up. Paying both caps at the entry has no leak, but would charge the destination for what the firewall drops.

**Since 0.6.0.** A source now pays [at its port](../ports.md), whatever follows: `test_a_source_pays_for_what_another_program_*`.
