# An address was freer during a change than before and after it

**How it showed.** The tester of the packet path (a model) moved an address with 50,000 others, from a cap of 2 Mbps to a ceiling of 2 Mbps. One second carried 5 to 7 Mbps. With both blocked, 300 packets passed. With workers, light changes and imports leaked a few packets too.

**Cause.** There were four.

1. A raise of a slot was put in force before the addresses had left it.
2. A group's members were written before its new ceilings, and an old ceiling could go before its member.
3. A snapshot switched the addresses before any limit.
4. A worker looks an address up, and then reads the slot's limits. It also looks up the group first and the ceiling second. A whole change could come between either pair.

**Fix.** Every kind of change now sets `limits_between()`, the stricter of each slot's two, then moves the addresses, and then sets the new limits. In each rank ceilings are written before members, and outlast them. A look-up starts again if a regrouping ended during it. A worker that finds the table's version changed after its verdicts looks the passed packets up again, and judges anew those that have moved.

To wait for every worker's batch before loosening was weighed and not built: one stuck worker would hold up every later change on its server, cuts included.

**Tests.** `ChangeOrder.*` look up every address after each single write of random light, heavy, staged and snapshot changes, with scopes, ceilings, blocks, shadow and exemptions. `ReusedSlot.APacketThatWasLookedUpBefore*` has the worker.

**Cost.** A raise comes when the write ends, not when it begins. A slot that passes straight to another group is blocked during the write. The kernel's program does not look again, so one packet on a core can still meet both halves if that core stops in mid-packet.
