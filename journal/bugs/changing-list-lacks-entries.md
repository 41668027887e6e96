# A list of the kernel's lacked entries if it changed while it was read

**Found by** a tester (a model), by reading. No run of a server has shown it.

**Cause.** Linux sends a long list in parts, and goes on from a position. If an earlier entry is deleted in between, a later one is skipped. It says so with `NLM_F_DUMP_INTR`, which nothing read. So a router could forget one of its own addresses, or miss a device.

**Fix.** `netlink::dump()` keeps the entries until the list has ended unmarked, and otherwise reads it again, for up to 5 s. The lists of qdiscs and routes are still taken as they come, as the first is timed and the second can be huge. A mark makes those fail.

**Test.** `ChangingListTest.*` deletes 1,500 of 3,000 addresses while it lists them. Without the fix, one list lacked 26 of those that stayed.

## A deletion that is not marked yet

That test later failed on a loaded machine, with 1,499 of 1,500. The likely cause is that Linux lists addresses without its lock, and changes the number
behind the mark only after it has removed the address's routes. A list of addresses now counts only if the reading before it was unmarked and as long.
On that machine the test then failed 0 of 150 runs, against 25 of 150 before.
