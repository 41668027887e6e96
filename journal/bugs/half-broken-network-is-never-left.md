# A first network that passed only short datagrams was never left

**Found by** a tester (a model), with nftables.

**How it showed.** With TCP or long packets dropped on the first network, changes were not saved, though the second was whole.

**Cause.** Only the short checks chose the network, and they passed.

**Fix.** A connection that times out is made again at the peer's other address, for 20 s.

**Test.** `test_connections_leave_a_first_network_*` in `tests/network/test_two_networks.py`.
