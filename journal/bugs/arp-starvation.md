# arp-starvation

**Showed.** Three hosts of one customer silenced all other ARP behind their tunnel endpoint.

**Cause.** The limiter took senders to differ in outer source port, but Linux sends all ARP from one. A gateway's answers likewise shared one host's limit.

**Fix.** A packet is a customer's, by its sender's group or else its target's. In every bucket, a customer must leave as much room as it has lately used there. Floods so share the rate evenly, and a lighter customer finds room.
A fixed limit for each group would have failed as soon as two or three of them flooded. Keeping the buckets one second deep halved a lone customer's burst.

**Tests.** `NeighbourLimiter.CustomersWhoShareANameUseUpOnlyTheirOwnParts`, and `test_one_customers_arp_leaves_room_for_anothers` in `tests/network/test_customers.py`.

**Cost.** The rates are as before, and so is one customer's burst; many together may burst to twice that. 2 MiB for each forwarding thread that sees ARP.

**Review.** Customers whose numbers differ by 16,384 shared every count, so among 30,000 groups a flood still silenced one. Each use is now counted in two rows of coprime lengths, and the lower counts.
`NeighbourLimiter.AFloodSilencesNoneOfThirtyThousandCustomers` failed before. A host whose address is in no group still uses the part of the customer that it asks for, as a gateway must.
`AFloodUnderAnyOneFixedName*` failed 3 of 1,500 runs, when a neighbour hashed to the flood's bucket and took 2 of its 50. It now asks for the exact rate once the neighbours are silent.

**Review.** `NeighbourLimiter.AFloodUnder*` failed in one run of 500, when the process's hash put a neighbour in the flood's bucket, and its bound had been eased for that. The limiter now takes the key of its hash, which the tests fix.
They ask the exact rate again, and every packet of all ten neighbours, where nine were enough.

**Review.** An independent tester found that each ceiling counted as a customer, so a flood from 50 hosts with ceilings left a neighbour 35 of its 200 requests. A ceiling's ARP is now its group's. The flooding hosts of `test_one_customers_arp_*` now have ceilings.
