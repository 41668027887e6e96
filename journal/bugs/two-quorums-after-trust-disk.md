# A recovery gave a roster's number twice

**How it showed.** The tester of zones (a model) drained a server, went back to earlier images with `--trust-disk`, and added another. A server that had been cut off kept the tally of the roster that was given up. In a later partition three of five went headless while two were vouched for, and a strict cap passed 159%.

**Cause.** The fork made versions and serials leap, but not `roster_version` or `limits_version`. Three places compared rosters, each in its own way, and the server's went by the number alone.

**Fix.** From level 2, a fork sets both numbers to its own version. Each step of them takes a version, so that is past all that were given up. At any level, `RosterKey` is now the one comparison: the number, the limits, and the servers with their zones.

To set the numbers to the version at every change was not needed, and would have made the roster's number longer in every pledge.

**Tests.** `RosterNumbers.*` fork a random log at each entry and play on both ways. `SafeShare.ARosterWhoseNumber*` has the servers of level 1.

**Cost.** None was seen.
