# A packet that crossed two routers paid twice or not at all, if one had `uplinks`

**Found by** an independent tester of [ports](../ports.md) (a model).

**How it showed.** Two routers each had a card for members, an uplink, and a link to the other. A member of the first had
a strict cap of 20 Mbps, and its downloads of 40 Mbps came in at the second. No bill had a gap, and `status --check` passed.

| the member's router | the other | the link between them | arrived | billed |
| --- | --- | --- | --- | --- |
| `attach` | `attach` | no port | 20 Mbps | what arrived |
| `uplinks` | `attach` | no port | **40 Mbps, also when blocked** | **nothing** |
| `attach` | `uplinks` | no port | **5.5 Mbps** | **4.3 times what arrived** |
| `uplinks` | `uplinks` | no port | 20 Mbps | what arrived |
| `uplinks` | `uplinks` | in `uplinks` | **6.5 Mbps** | **3.3 times what arrived** |

In the fourth layout, what the two routers' members sent each other was free. And when the first router got a spare default
route over the link, it closed that link and `status --check` failed. Once its own uplink was down too, its member got
nothing. The message says to name the link in `uplinks`, which gives the fifth layout. So two routers with `uplinks` cannot
stand in for each other's uplink.

**Cause.** Each server takes its own ports for the whole boundary between members and the outside. `attach` draws that at
the members and `uplinks` at the outside, so a path from one kind to the other crosses both or neither.

**Fix.** In a region that has `attach` anywhere, a server with `uplinks` is refused if a route leads to another router past
them. That covers the second and third layout, and one that appears later is a gap. Without such a route, downloads that come
by the link show as those of [a forgotten uplink](forgotten-uplink-passes-a-block.md) do. Refusing every region with both
lists would also have refused hypervisors beside hosts of containers, whose bills are right.

**Still open.** Two routers with `uplinks` cannot stand in for each other's uplink. Give both `attach`.

**Tests.** `test_uplinks_are_refused_on_a_router_beside_one_with_attach` and `PortTable.RefusesUplinksOnARouterThat*`.
