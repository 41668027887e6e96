# quorum-limits: three cases in which servers forward less than one would wish

All three stand, as `QuorumLimitsKnownIssue.*`. In each, the nodes cannot tell what they see from a history in which to forward more would pass a strict cap or undo a saved change.

## Without a majority, over K dead servers leave the rest at next to nothing

Let P be the servers that run, and D the dead ones. P sees the same if D and a majority of replicas are alive, and cut off from P. D is then owed 90% of the cap, so P may have a tenth at most, where its even shares are most of the cap.

How long ago D died changes nothing, as it can come back at any time. The allocators could save that D is absent, and count its vouches again only once P has heard of its return. But if P dies and D returns, D is then held to even shares with a majority alive, for good.
That trades the floor, which is promised, for a share that is only an upper bound. So it is left to the operator, who can know that a server will stay off, and can remove it from the roster.

## With a majority, K or fewer servers stay at cap ÷ N

This is the same partition seen from the other side. If N − K servers may take even shares on their own, K cannot have more than the rest of the cap.
With `tolerated_dead` at 0 this limit is gone, and one dead server is enough for the first. The default, a twentieth of the roster, gives up the floor only when 95% of the servers are out of reach.

## A cold start with a majority of replicas needs three quarters of the servers

Two replicas of three that start cold look the same if one of them is on an old disk, and the third holds a cut that the two lack. Only the servers that witnessed the cut can tell. Half of them know of it, and some of those may be on old disks too.
To start on fewer would enforce a cap that had been cut. [`--trust-disk`](../../docs/developers/storage.md) is the operator's way to say that the disks are sound.

**Review.** The three arguments hold. Servers that died long ago, or stopped in order, are no exception: whatever P was told before the outage, it cannot know that D has not come back on the other side of a partition.
Two sets that may each forward on their own must share a server, so any rule that lets P do without D takes the floor from D. Removing D from the roster makes that trade, and is the only way to.

**Review.** A second one checked the counts, which are tight: of 8 witnesses, 4 know of a change and 2 of those may have forgotten it, so a start must hear 7. The arguments leave two things open, and neither was built:

- In the first case they allow P a tenth of the cap, and it gets far less. That tenth would have to be kept back from every full cap at all times, and is all the margin that the floor has.
- In the second, servers that were stopped in order are known not to pledge, as long as no replica is out of reach to help one that restarts. K servers could then have the whole cap. That needs 95% of the roster stopped and not removed, and `fleet remove` has the same effect.

**Review.** A third looked for a way to shrink the roster by itself, once K + 1 servers have long been dead. Any way of counting P's pledges as enough must stop D's vouches from being enough.
D then has no floor if it returns while P is out of reach, though a majority runs. That is rarer than the case that it mends, but it breaks a promise to improve on an upper bound.
