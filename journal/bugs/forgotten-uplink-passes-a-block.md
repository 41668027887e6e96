# An uplink that was forgotten, and had few routes, passed a block unmarked

**Found by** an independent tester of [ports](../ports.md) (a model).

**How it showed.** A server had `"uplinks": ["wan0"]`, and a blocked member sent 30 Mbps by a second card. All of it passed,
with no bill and no gap, and `status --check` found nothing wrong. That card had a route to one /24 in one run. In another
it was a second port of the uplink's bridge.

**Cause.** The server knows a forgotten uplink only by its routes. A card with few routes or none
[looks like one that faces members](../port-devices.md#what-the-devices-alone-cannot-tell).

**Fix.** There are three signs, and each fails `status --check` and marks a gap:

- Routes that add up to a public /8 count as a default route. Those from router advertisements do not, since one guest's
  advertisement had closed a private bridge for all its guests.
- A start refuses a further card in an uplink's bridge. Packets could not show that one, as a bridge floods uploads to it
  even if it faces members.
- At a card with an address, or any device with a route through a gateway, the programs look for a member's packet whose
  other end is public, in no group, and outside the machine's subnets.

**Cost.** A customer's public address that is in no group, and is routed through a gateway, gives the last sign when it talks
with a member. So can a forged source. Private addresses and the machine's own subnets count as inside, and stay free.

**Tests.** `test_an_upload_by_a_forgotten_uplink_with_few_routes_*`, `test_so_is_a_download` and
`PortTable.RefusesAFurtherCardInAnUplinksBridge`.
