# added-server-stays-stopped: a new server stayed stopped by a table from before its addition

**Found by** the tester of zones and outages (a model).

**How it showed.** It restarted on an empty disk in an outage, beside an allocator that had missed its addition. It forwarded nothing, though five peers had the newer table.

**Cause.** A server that its own table does not list called no peer, and so heard of no newer version.

**Fix.** A process without a lease, an even share or a current table calls each server of its table's roster in turn, and fetches any newer version that one names.

**Tests.** `OutageRestarts.AServerThatAStaleReplicaDoesNotListGetsItsPeersTable`.

**Cost.** 50 datagrams a second from such a server.
