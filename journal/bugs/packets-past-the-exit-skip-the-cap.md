# Packets that were taken past the exits skipped their cap

**Found by** the known issues of 0.4.0.

**How it showed.** With `bpf_redirect_peer()` between two members, 200% of the source's cap passed.

**Cause.** Such a packet comes in unpaid if it must wait, so that both caps can pay at the exit. It never got there.

**Fix.** Each flow counts its unpaid bytes that no exit has seen. It may have four packets' worth, or 68 for a millisecond, and then waits at the entry. On a device with other incoming programs, missing bytes are forgiven only at 1/256 of what does arrive. Elsewhere, and behind a queue, they count as dropped once any packet arrives.

**Tests.** `BetweenMembers.test_caps_what_another_program_takes_past_the_exit` and `test_caps_a_flow_of_which_only_a_part_*`, which had 226% while any arrival forgave all.

**Open.** Each pair of addresses gets its first packets free: `test_known_issue_caps_the_first_packets_of_flows_*`. So does a part of a flow that a transparent proxy takes, or that is taken behind an incoming queue.
