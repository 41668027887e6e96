# Uploads that the router cut after encrypting them were billed their outer headers

**Found by** the tester of routers (a model), on Debian's Linux 6.12 in an emulator.

**How it showed.** With an IPsec policy on the uplink, uploads of 1,500 bytes without DF left in two fragments. 124,500 bytes were billed as 131,140, and a full cap at 105%, with no gap.

**Cause.** [The exit knew a policy's packet](ipsec-uplink-is-overbilled.md) by its having grown, which a fragment need not have.

**Fix.** A fragment from the router's own address counts as wrapped if its header is new: it has not just lost one hop, and it is ESP or has another destination than at the entry. The first fragment is billed the inner length, and the others nothing. That scene's bill is now exact.

**Not taken.** Each sign alone fits a packet that only NAT has changed, whose fragments' headers must be billed: a member's own ESP, destination NAT, or a rule that sets the hop limit. The IP identification would tell, but a Passage has no room for it.

**Test.** `WrappingRoutes.*` in `tests/network/test_attach_modules.py`. Those with IPsec skip on the tests' kernel, and were run in the emulator.

**Cost.** A look-up of the source for a fragment whose hop limit is unusual. That was not timed.

**What is left.** By reading, such fragments are still billed as they leave if:

- their packet pays only at the exit. Each is then judged alone, so a small one could be billed for a large one that was dropped;
- they are ESP in UDP, and the tunnel ends at the inner destination;
- the packet came in with a hop limit one above the tunnel's own.

The last segment of an offloaded packet is billed as a full one if it has to be cut too.

**Since 0.6.0.** An upload is now billed [at its port](../ports.md), before it is wrapped: the row `ipsec_to_peer` in `test_attach_layouts.py`.
