# A copy that the firewall makes takes a packet's bill

**Found by** the second tester of routers (a model).

**How it showed.** With nftables' `dup`, an upload that the firewall then dropped was billed in full, with no gap. Fragments paid for both copies.

**Cause.** The copy has the note, and leaves first. Only tc's mirrors are known.

**Still open.** Mirror with tc's `mirred`.

**Test.** `Packets.test_known_issue_a_copy_that_the_firewall_makes_is_not_billed` bounds the bill by what was sent.

**What was tried.** Only reasoning. No field that a program can read tells the copy from a routed packet. Taking all on the rule's device for copies would free what is routed there, and a gap would mark every sound bill.
