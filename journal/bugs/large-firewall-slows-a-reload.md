# A reload waited for the firewall and the kernel's lock while traffic stood

**Found by** the tester of routers (a model), and by `test_keeps_the_cap_and_the_bill_and_spares_the_wait` on a busy machine.

**How it showed.** With a large firewall, reloads stopped traffic for up to 2.2 s. The test once saw 1.5 s.

**Cause.** The old process stopped forwarding, and then waited for its thread that runs `nft`. The new one then looked for the old programs on every device, before it took up the handover. Each look takes a lock that the whole machine shares, and a handover lasts only a second.

**Fix.** Both now come before the old process stops forwarding.

**Left.** The new programs are attached while traffic stands, and that takes the same lock.

**Test.** `Handover.test_traffic_flows_while_the_old_process_waits_for_a_slow_firewall`, for the first half. None holds the real lock, which would stall the whole machine.
