# Packets that were taken past the exits skipped their cap

**Found by** the known issues of 0.4.0.

**How it showed.** With `bpf_redirect_peer()` between two members, 200% of the source's cap passed.

**Cause.** Such a packet comes in unpaid if it must wait, so that both caps can pay at the exit. It never got there.

**Fix.** A flow may have only four such packets on their way, until one of its packets is seen at an exit. After that it waits at the entry.

**Test.** `BetweenMembers.test_caps_what_another_program_takes_past_the_exit`.

**Cost.** If only a part of what goes between two addresses is taken, each packet that reaches an exit lets four more in: `test_known_issue_caps_a_flow_of_which_only_a_part_is_taken_past_the_exit`.
