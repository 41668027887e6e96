# A mirror of a tunnel's packets paid and was billed

**Found by** the second tester of routers (a model).

**How it showed.** 8.2 Mbps of 20, and bills of 2 to 6 times what arrived.

**Cause.** The note that is made anew behind a tunnel lacked the hop limit, by which a mirror's copy is known.

**Fix.** It has that now.

**Test.** `Tunnels.test_a_mirror_of_what_comes_out_pays_nothing`.
