# A flood between two members paid its source twice

**Found by** the second tester of routers (a model).

**How it showed.** A bridge with an uplink had forgotten the receiver. 8.5 Mbps of 20 arrived, and the receiver was billed half of that. The sender is billed for what leaves by any port.

**Cause.** The uplink's copy took the bill for both ends. And copies share a payment only if they owe the same caps.

**Fix.** Each end is billed for the first copy that has paid it. Copies that owe different caps [pay apart](tunnel-to-member-charges-outer-bytes.md).

**Test.** `Packets.test_a_flood_between_members_pays_its_source_once`.
