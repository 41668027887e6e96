# A standing policy for outages

**Problem.** When the control network fails, no server can prove anything, so all traffic stops until somebody reaches each health port with an override, perhaps over that same network.

The policy is part of the region, and moves the same two instants as the override does. So workers, the library and the kernel's program needed no change.

| question | options | chosen |
| --- | --- | --- |
| When it begins | At the lease's end, as the override; 100 ms before the last proof ends, and only after 300 ms of trying for a lease | The second. A policy is always on, so with the first, every pause and restart in a sound region would take an even share on top of a full cap |
| For how long | For good; 900 ms at a time | 900 ms, the longest pledge, which thin shares need. The kernel of a crashed attached server then stops too, rather than forward what nobody bills |
| Readiness | Always; never; unless others are served | The last. Never being ready withdraws every route in the very outage that the policy is for. Always being ready keeps traffic on one broken server. Peers' and replicas' answers already said what was needed. They must say so for 400 ms, or routes would flap as an outage ends |
| Bills | Exact by the old table; marked | Marked. An address may have joined or changed groups meanwhile, and the server cannot know |
| A restart beside a node that is behind | Note changes of the policy; note every version | Every version, [since any change can be undone](bugs/restart-under-policy-undoes-block.md) |
| A restart with no node in reach | Keep the table on disk; forward nothing | Nothing. A disk may be of any age, and its table would lift every cap and block that was set since |
