# A wildcard mask left a subnet without a cap

**Found by** the tester of clients and tools (a model).

**How it showed.** `10.7.0.0 0.0.0.255`, from a router's access list, was saved as two addresses. 0.4.0 does so too.

**Cause.** The check for netmasks did not know their inverses.

**Fix.** They are refused alike, but in a rising list, so that 0.4.0's exports of such addresses still open.

**Test.** The test of netmasks in `tests/csv/groups_file_test.cpp`.

**Cost.** None.

**Later,** the tester of tools and upgrades (a model) found that a mask with a network's number, as in `10.9.0.0 255.255.255.0@7`, passed the check. It is now refused too. The masks of one host, `0.0.0.0` and `255.255.255.255`, are still read as members: the host keeps its cap, and exports may hold them. IPv6 has no masks in any common format, and none is looked for.
