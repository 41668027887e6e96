# Packets that had waited lost their tunnel's key

**Found by** the tester of routers (a model).

**How it showed.** Behind an attached VXLAN device in `external` mode, 50 KB arrived and 12.5 MB were billed.

**Cause.** The key is in the packet's route, which a TAP does not keep.

**Fix.** The program saves the key, and puts it back. With options, or a queue on the tunnel, that cannot be done safely. At first such packets were dropped, and a full cap passed 2%. They are now routed again by `bpf_redirect_neigh()`, and go on if that gives them the same key.

**Tests.** `Layouts.test_tunnel_by_routes`, and `Tunnels.test_packets_wait_before_a_tunnel_that_has_a_queue_*`. Options were not run.

**Cost.** 8 MB of kernel memory, and a second look-up of the route.

**Left,** by reading: those packets are still dropped if their key came from a bridge or a filter, or if their route depends on their incoming device or their ports.
