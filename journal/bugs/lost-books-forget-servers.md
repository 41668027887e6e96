# Books that were lost forgot servers, and billed too little with no gap

**Found by** two independent testers, after [the first fixes](recreated-region-loses-usage.md).

**How it showed.** Every allocator's disk was lost, or went back to an image, and the manual was followed. A quarter to 58% of an interval's bytes were billed, with no gap.

| case | cause | first fix |
| --- | --- | --- |
| The region was two days old, so its oldest interval had partly expired | A server owed nothing before its oldest statement | If that is not its disk's first, it owes the whole interval |
| A server had lost its disk earlier, and ran on | The same | Every founder owes all the time that any server brings |
| A server had been drained twice | Only its first departure counted | A departure says since when the server was seen, and a later tenure counts too |
| A server was left out of the new region and the others had crashed, or it came and went after the images | A departure counted only if it was stated before a founding | It opens an account whenever the book has none, from when the server was first seen |
| The one book that had noted the founding was lost | Books did not copy it | They do. A book that is whole on the servers' word notes one too |
| In a fresh region, a server started 10 s before the allocators. The others got a false gap from then | Any statement from before the founding passed for a lost region's | It takes bytes, a stop, a crash or expired statements |

**Fix.** `telemetry/billing/recovery/lost_servers` holds these rules, and a report applies them to previews too. They replace the book's lists of leavers and of founders without records.

**Tests.** `LostServersTest.*` in `telemetry_test`. Each rule was taken out in turn, and a test failed. The testers' scripts pass, one run for each case.
`LostRunTest.InARegionThatIsCreatedAnew*` deletes each server's first second, and expected no gap for it. It now expects one.

**Cost.** After such a loss, a server that joined in the last two days is a gap for the time before, as its records look like those of a new disk. Three fields in control messages.

**What failed.** Three of the tests at first passed without their rules, since peers also tell of a server's first run. Those now use a server that no peer hears.

**Review.** An independent tester added a server after the images and wiped it. Its new disk passed for its beginning, with no gap in 2 of 4 runs. A book now leaves the empty statements of a server that it does not know until a departure has opened its account, and takes no removed server for a newcomer.
If the new disk has bytes and is heard before any other server, that can still happen.
The tester also showed harm from the rule for departures. A server that came from another region stated its old peers as departed, which made a day of gaps in every bill.
A server among unknown replicas now forgets its peers, unless the roster is still the one that the region was created with (`MovedServerTest.ItsOldPeers*`, `OriginTest.APeer*`). A second tester showed that this erased a true gap, so a server now also knows its region by most of its peers' addresses (`OriginTest.AlsoIf*`). A region that is created anew with new addresses for those too still has no gap for a server that it leaves out, if its roster changes before any server starts (`OriginTest.KnownIssue*`).
That case is new with this guard, which was kept: it is far narrower than the false gaps were. A server cannot tell it from a move, as it does not learn when its region was created.

## One rule in place of those

Four cases stayed open: a server that the images have as drained and that came and went again (3 of 4 MB billed); a new disk that is heard first; a server that came and went while every survivor was off; and the new region with new addresses.
Widening the rule for a second tenure closed the first, but put a lasting false gap after an ordinary drain. All four had one cause: the books took an interval for whole until something showed otherwise.

**Fix.** For time that the books have lost, the servers must now prove that an interval is whole.

- Each statement lists the seconds in which its server held a lease, and the roster then. An interval's coverage keeps the union of these, so it is copied between books like idle time.
- In a lost period, every listed server owes its seconds. A second for which nobody lists a roster is a gap of the server `unknown`.
- A period is lost if statements from before the region's founding show it, if an allocator starts with `--trust-disk` (from its book's last entry), or if the roster has changes that no book saw.

Departures, the list of founders, the backdating of accounts and the rule for a second tenure are deleted. Only the rule for a partly expired interval stays.

**Not chosen.** Asking for that proof at all times needs no detection of a recovery. But every planned stop of the whole region would be a gap for good, and so would the seconds between a drain and a removal.

**Cost.** The recovery steps stop every server, so the time of that stop is a gap although nothing was forwarded. The disks that are left are the same as if a forgotten server had run then.
Seven tests that list every gap after such a stop now expect or allow this one too. Statements of 0.3.0 list no roster, so they prove nothing.

**Limit.** If every allocator goes back to an image while every other server has been off since that image, no disk shows it. Only `--trust-disk` tells the books, so the manual asks for it after every such restore. A gap there would be one after every planned stop of a region, whose disks are the same. `LostServersTest.KnownIssue*` keeps the case.

**That proof did not cover a survivor.** If one server went back with the allocators, to an image from a planned stop, it stated its run as idle time. There was no gap even if other servers had run beside it and kept their disks, since a server told its peers only of a start that no majority had booked.
The fixer of bills (a model) found that by trying the proof's edges. From level 2 a server tells 16 peers of every start, and answers a peer that tells it of one (`SurvivorTest.*`). That costs each of them a statement and a sync.
The gap begins at the first second that a survivor was told of. In a fleet of over 17, it takes one of the 32 servers nearest in the roster to survive.

**Tests.** `LostServersTest.*`, whose three expected failures are ordinary tests now. The third asked for a gap under the lost server's name, which no disk holds, and now asks for as many seconds under `unknown`.
The test of servers that start before a new region's allocators failed at first, because its servers claimed a lease with no allocator running. They now report that they are starting.
