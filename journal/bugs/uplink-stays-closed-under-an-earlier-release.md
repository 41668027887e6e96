# A router that went straight back from `uplinks` to 0.5.0 forwarded nothing

**Found by** an independent tester of [ports](../ports.md) (a model).

**How it showed.** A router ran with `"uplinks": ["wan0"]`. Release 0.5.0 then took over with `"attach": ["lan0"]`. Within
seconds nothing passed either way, though the server was ready, `status --check` passed and the log had no warning.
Another reload did not help, of 0.5.0 or of this release with `attach`.

**Cause.** A daemon takes any device with the program `tidegate_in` for one that has members behind it, and keeps it closed
if it is not listed. The uplink had that program.

**Fix.** At an uplink, the same code has the name that says that no members are there.

**Test.** `Releases.test_it_takes_over_straight_from_uplinks`, which needs the program of 0.5.0.
