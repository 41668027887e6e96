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
| A restart with no node in reach | Keep the table on disk; forward nothing | At first nothing, as a disk may be of any age. Now [a stored table](#a-table-on-the-disk) |

## Keeping slices

An even share leaves one flow 1% of its cap among 100 servers. `keep-slices` is one flag on the ladder's headless rung, which
then allows the larger of the slice and cap ÷ N. So meters, lanes and the kernel's buckets needed no change.

| question | options | chosen |
| --- | --- | --- |
| When it begins | At the short lease's end, with no dip; as the other policies do | The second. The owner gives a silent server's slice away after 170 ms, so with the first every stall would pass a cap twice over. The cost is half a second at cap ÷ N |
| With pledges | Take only the even share, which is proved; keep the slices | Keep them. Otherwise the loss of the allocators would cost more traffic than the loss of the whole network |
| Flows on tokens | Keep only granted slices; count the tokens of the last 250 ms too | The second. With the first, a tester found that a server with 92% of a full cap fell to cap ÷ N, as a trickle on another server had put that cap on its pool |
| The bound | Twice the cap | That was a wrong guess. The owner gives a lost server's slice to another, which can be lost in turn: three servers passed three times the cap |

## A table on the disk

The danger is a table that is older than a withdrawal or a block, or from a history that was abandoned. The version record
already knows the newest version, holds the last changes, and is checked against the machine's memory.

| option | verdict |
| --- | --- |
| Write the table at each change | Not built: tens of megabytes for each change |
| A table and a log of its own | Not built: it would need the version record's rules on old disks a second time |
| Trust any stored table whose version the record can reach | Not built: after a return to old disks, one version stands for two tables |
| **The record names the stored table by a random id, and holds all changes since** | Chosen. A new copy is made once those take 64 KB |

The `TableStore` is a peer to the feed, by the server's own name. It borrows the tables as any restarting server does, and lends them
back, so the feed is unchanged. While a copy of a large table is read, changes may wait as they do for a peer's. That, and the
time to write and load a table of a million groups, were not measured.

## With no daemon

| option | verdict |
| --- | --- |
| Let the lanes' deadlines run on | Not built. A lane holds a slice and not an even share, and thin or idle caps have none |
| **A bucket of its own for each cap, which only orphaned programs use** | Chosen. It takes 8 bytes for each cap, and 2 for the last slice. A running daemon's packets pay one comparison |

Shares begin 1 s after the daemon's last turn, so no second holds both its traffic and theirs. The bucket runs on the kernel's
clock, which a time daemon may slew, and the share is then off by as much.
