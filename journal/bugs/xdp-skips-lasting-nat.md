# XDP sent a translated flow with its private address

**Found by** the tester of routers (a model).

**How it showed.** After the last rule of a chain for NAT was removed, flows that Linux still translated left untranslated.

**Cause.** An empty chain counted as harmless.

**Fix.** Any chain of the type `nat` is an obstacle.

**Tests.** `test_skips_no_chain_for_nat_as_even_an_empty_one_translates_known_flows`.

**Cost.** A router with an empty chain of that type gets no gain from XDP until it is deleted.
