# Open: nested tunnels starve a full cap

**Found by** the tester of the routers' fixes (a model).

**How it shows.** A router's uplink was three VXLAN tunnels, one inside the other. An upload of 15.6 Mbps under a cap of 10 got 2 to 3% of the cap, in eight runs. Flows under their caps passed, and the bills were right. Two tunnels were right too.

**Cause.** Newer kernels drop a packet at a tunnel if over five calls to send are nested, and log "Dead loop on virtual device". Three tunnels take just those five. A packet that has waited at its exit is sent back there by a BPF redirect, which counts as one more. The last tunnel's errors were 3,922, of about 4,000 packets that had paid. Packets wait at the exit after destination NAT, or on their way to another member. Those that wait at the entry are not harmed.

**Test.** `test_known_issue_packets_that_have_waited_pass_three_nested_tunnels` requires the cap and an exact bill, and counts the losses.

**What failed.** A queue on one tunnel saves a call, but tracing then adds one. With `pfifo` on the first, second or last, 618, 1,010 and 2,976 packets were still lost. Every BPF helper that sends a packet counts, so a fix would have to route the packet again, or let it wait at the lowest device.
