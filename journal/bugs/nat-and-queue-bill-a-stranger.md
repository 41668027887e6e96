# Behind NAT and a shaped tunnel, another group was billed

**Found by** the second tester of routers (a model).

**How it showed.** The group of the NAT address was billed 4.7 MB of a member's 4.9. No release had this.

**Cause.** A packet that came back from the daemon had lost its source before NAT.

**Fix.** Its Origin keeps that.

**Test.** `Tunnels.test_bills_the_member_for_what_comes_out_is_translated_*`.
