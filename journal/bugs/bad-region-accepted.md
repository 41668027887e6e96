# bad-region-accepted

**How it showed.** A repeated control address, or ten allocators, passed `init`, and the region was never created, even once the file was mended. A next hop of `0.0.0.0` sent one packet round 3,563 times in 2 s.
A region of 4,096 servers was accepted and never became ready.

**Cause.** `init` did not run the checks of the command that it prepares, whose refusal nobody reads. Addresses to send to were checked as addresses to listen on are.

**Fix.** `founding_region` calls `check_new_region`, as adding a server does: `check_region`, and at most 1,024 servers. `Endpoint::resolve_destination` refuses port 0 and the wildcard, for control addresses,
next hops and `fleet add`. A next hop that is the data port's own address in IPv4-mapped form is refused too.

**Tests.** `RegionFile.FoundsNoRegionThatCannotWork` and `DataSocket.RefusesANextHopThatIsNowhereOrItselfInDisguise`.

**Cost.** A roster cannot grow past 1,024, whatever `max_servers` says; a larger one that exists still opens. A next hop of `0.0.0.0` that meant this machine must be written `127.0.0.1`.
Directories that an earlier release wedged in this way hold nothing, and have to be emptied.

`Hosts.TheLargestRegionFitsAndUsesTlsUnlessTold` wrote the files for 4,096 servers, which this fix refuses. It now writes 1,024, and `Hosts.ALargerRegionIsRefusedWithTheLimit` tries one more.

**Review.** Both tests fail without the fix. A node whose name the file lacks exited with 1, so its unit restarted it for ever; it now exits with 2 (`ByHand.ANodeMustBeInTheFile`).
