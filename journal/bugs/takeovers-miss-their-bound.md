# A reload loses packets that have no cap, and some takeovers pass 20 ms (open)

    sudo python3 tests/promises out/d --scripted daemons --servers 3 --light --seed 60112

On `7a1c2e54` this exits with 1, and so does seed 60105 with six servers. Both had four cores, and 0.1% stolen time. Caps held, and no bill had a gap.

| the stop of packets in no group | cases |
| --- | --- |
| A new process takes the place of one that runs, as in a reload | 29 and 50 ms, in which 8 and 7 packets were lost |
| A standby takes over, at tcx | 10 ms at most, in 9 |
| A standby takes over, at XDP | 10 ms at most in 4, and 37, 99 and 236 ms |

**The reload** [stops in order](quick-reload-loses-bytes.md) before its successor attaches, and the kernel passes nothing in between. The checker does not excuse that, so `daemons` cannot pass until it is mended.

**The three long takeovers** each came while another router on the same cores had just taken over too, and so was attaching and starting its next standby. That may be [the known stall](../standby.md#what-is-left), or the kernel's lock on
devices, which real routers would not share. It is not traced.
