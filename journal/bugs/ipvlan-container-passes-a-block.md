# A container's ipvlan passed caps and blocks

**Since [ports](../port-devices.md):** Such containers are policed at the card, as one of the `uplinks`. The rest of this page is about release 0.5.0.

**Found by** the tester of routers (a model), on Debian's Linux 6.12 in an emulator.

**How it shows.** A container on an ipvlan of the attached card sent a member 714 of 714 packets at twice the cap, and 44 of 44 past a block. The bill was 0, with no gap. With the server dead, both ways passed.

**Cause.** Containers are told by their link address, and an ipvlan shares the card's. From Linux 6.13 the programs ask for the socket's namespace, which by reading mends what the container itself sends. No such kernel with ipvlans was at hand.

**Considered, and not built.** Going by the source address alone would cap a transparent proxy, and silence an address that the router gets while no daemon runs. Limiting that to cards with ipvlans needs a list of those, and one in another namespace adds no link address to the card's.

**Test.** `Ipvlans.test_known_issue_*` in `tests/network/test_attach_modules.py`. It skips on the tests' kernel, and shows the bug in the emulator. A macvlan is policed.
