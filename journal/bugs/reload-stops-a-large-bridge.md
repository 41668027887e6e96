# A reload stopped a router with many ports for seconds

**Found by** the tester of routers (a model). It came with the programs on a bridge's ports. By reading, 0.4.0 has it for tunnels and VLANs.

**How it showed.** With 200 guests on an attached bridge, the last one's downloads stopped for 10 s.

**Cause.** Each port's incoming program was detached and attached anew, and each of those waits for the kernel. Meanwhile later devices kept the old exit program, which drops the new one's packets. Each veth also had its far namespace listed anew.

**Fix.** All exit programs are replaced first, and incoming ones in place. Each namespace is listed once.

**Test.** `Handover.test_many_ports_of_an_attached_bridge_*`. The finder's case now stops for 0.03 s.
