# server-returns-in-another-zone: one zone could vouch while two pledged

Fixed. On real processes, a strict cap was passed by 7.2%. The region had six servers in three zones, and `tolerated_dead` was `zone`.

1. a2 is cut from the other allocators, and still hears the servers.
2. s1 is removed from zone a, and added to zone b.
3. The rest of zone a, and zone c, are cut off together. They are a majority of zones, and take even shares.
4. a2 still has s1 in zone a. So it takes the vouches of zone b for those of two zones, and tells the servers.
5. The cut of step 1 ends. a2 answers a roll call before it has caught up, and the owner gives zone b the whole cap until those vouches end.

A server could not change a zone that counts, but its name could, and the refusal advised just that. Now a removal raises the limits' version while zones count, so a2 counts no vouch from step 2 on.
`Limits.AServerComesBackInAnotherZone*` checks that.
