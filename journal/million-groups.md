# A region of 1.2 million groups

## The problem

A region held 450,000 groups and ceilings. At `d462c899`, with 300,000 groups and 15 million members, an import took 103 s and cost each allocator 40 s of a core. A server had 198 MB, and an allocator 730.
With only the limit and the index changed (`2839753e`), the import of 1.2 million left two other customers 55% and 0.1% of a second, and cost every server its lease.

All figures are single runs of `scripts/bench-size --servers 3`, or of the same steps by hand. The nodes shared four cores of a machine whose other cores were busy.

## Slots

An import builds a second table, and the groups that it deletes keep their slots until the switch. So a limit of 1.2 million would need 2.4 million slots, and the address table's arrays have 21 bits for each.

| option | verdict |
| --- | --- |
| 32 bits an entry | Half as much again on every server: 45 MB here |
| Three digits of base 2,642,245 in a word | Fits, but puts divisions into every look-up |
| Give new groups the slots of those that go | Their limits would have to change in the same turn as the addresses |
| **2,097,151 slots, and a limit on old and new together** | Only the replacement of most of a full region by other names is refused, and the dry run says so |

Two things in saved logs depended on the old numbers. A command that the old limit refused must stay refused on replay. And an import that had finished staging was marked by the number of slots.

## What grew with the groups

| what | cost | now |
| --- | --- | --- |
| An allocator gave every changed slot to its shard in one turn, waking a slice thread each time | The floors above, and two elections | 8,192 slots a turn, in one letter for each shard. With the next row: 94.2% and 97.7%, no lease lost, and 60 s instead of 87 |
| glibc left freed small blocks for the next allocation to merge, on the event loop | `malloc` and its helpers were 30% of an import | No fast bins. Not measured by itself |
| The allocators' index of members was a B-tree | 0.7 µs a search, twice for each member; 12 bytes each | Dense /16s are the arrays that servers use, 6 bytes a member here. The IPv4 index fell from 28% of the profile to 12% |
| Each change after a view copied 512 shared pointers, and the monitor compared every slot ten times a second | 1.5% of the profile at 300,000, with hardly a change | Runs of 32 under each page, and a comparison that skips what is shared |
| A usage call visited every group twice | Not measured | A hash of each name, and a set of the shadow groups |
| All new names went into the books in one transaction | Not measured | 50,000 at a time, with a larger cache. Usage gets 503 meanwhile, for about 6 s after this import |
| A free slot was found by trying each | Not measured | A bitmap |
| The last holder of old groups could be a snapshot on offer to servers, freed on the event loop | Found by reading | Freed on another thread |
| A server wrote 128 bytes of lane terms for each group, and had its limits three times | 425 MB at 1.2 million | Terms only for caps that have had a lane, and limits twice: 233 MB |
| A slab of the address table was 64 bytes short of its twelfth page | 8% of the arrays | Twelve pages |
| A server read every cap's counters and every gate each second, and with workers never closed a gate | 100 ms with 400,000 gates, which cost leases | Workers and the kernel mark blocks of 16 caps. Only gates in use are visited, and idle ones close beyond the first 40,000 groups |

## The limits of the hardware

These are computed, from 1 GB a second for each pass over a file and 10 ns for each member, which is a cache miss that overlaps with others. The table is about 270 MB as text, and about half that as a snapshot.

| job | least | why it takes longer |
| --- | --- | --- |
| Import, restore | 0.6 s | It is over 4,000 commands, each saved and applied before the next is sent, at about 6 ms of a core and as much waiting. That leaves the event loops half idle, for leases. Several in flight might halve it, and were not tried |
| Export | 0.3 s | One thread formats every address |
| Backup | 0.15 s | It is copied several times |
| A server's start | 1 s, for which it must wait anyway | One thread decodes and writes, and asks for each chunk after the last |
| An allocator's start | 0.3 s | One thread checks every group again as it loads it |

None is near its limit. Traffic waits only for the last two, and only in a cold start.

## What is left

- [Traffic in very many groups at once](bugs/very-many-busy-groups.md) can cost a server its lease.
- After a restore of a full region, its allocator once stalled for 0.3 s and lost its shards. That is not traced. `malloc_trim`, which holds the heap's lock, is the suspect.
- A cap's counters stay resident once it has had a packet on a server.
- A cold start loads the allocators first and the servers after them.

## Wrong guesses

- That the index was most of an import. With it mended, the time is spread over allocation and waiting.
- That a takeover would grow with the groups. An owner has accounts only for caps with traffic.
