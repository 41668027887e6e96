# A member with two links had packets overtaken

**Found by** the second tester of routers (a model).

**How it showed.** One to four in 12 s. No release had this.

**Cause.** A source had one usual device, so its packets kept changing between paying at the entry and at the exit.

**Fix.** It has every device by which its packets have reached an exit.

**Test.** `Packets.test_a_member_with_two_links_pays_at_the_entry_of_both`.

**Cost.** Devices whose indexes differ by 32 count as one, so a forged source there uses the cap, as in 0.4.0.
