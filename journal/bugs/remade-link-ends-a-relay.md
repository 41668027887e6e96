# A relay ended, or lost its override, when its link was made anew

**Found by** the tester of the fixes to relays (a model). It came with [following a link-local address](small-wrong-answers-to-clients.md), so no release has it.

**How it showed.** Two links were made anew a second apart. The relay started again with the first, missed its next hop, and exited with 2. An override did not outlast that start. Once, after several quick changes, it never noticed the last.

**Cause.** The second start was treated as a first. An address that did not resolve at that instant was not watched.

**Fix.** It tries again each second, carries the override over, and watches every such address.

**Test.** `test_a_relay_that_follows_its_link_*`.
