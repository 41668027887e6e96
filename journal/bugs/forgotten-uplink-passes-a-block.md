# Open: an uplink that is forgotten, and has few routes, passes a block

**Found by** an independent tester of [ports](../ports.md) (a model).

**How it showed.** A server had `"uplinks": ["wan0"]`, and a blocked member sent 30 Mbps by a second card. All of it passed,
with no bill and no gap, and `status --check` found nothing wrong. That card had a route to one /24 in one run. In another
it was a second port of the uplink's bridge.

**Cause.** The server knows a forgotten uplink only by its routes. A card with few routes or none
[looks like one that faces members](../port-devices.md#what-the-devices-alone-cannot-tell).

**In part.** Routes that add up to a public /8 now count as a default route. Those from router advertisements no longer
count, since one guest's advertisement had closed a private bridge for all its guests.

**Meanwhile,** name every card that leads outside, or name the members' ports in `attach`.

**Test.** None yet.
