# An exempt peer's packets paid in a member's tunnel

**Found by** the second tester of routers (a model).

**How it showed.** Half were dropped, and the rest billed. No release had this.

**Cause.** The attached device took the outer source for the peer.

**Fix.** It takes the one in the note.

**Test.** `Tunnels.test_what_an_exempt_address_sends_into_it_is_free`.
