# When a change may be called binding

**Problem.** Two rows of the known issues had a cut that was saved, and traffic that ignored it:
[a raise that was undone](bugs/catch-up-replays-lifted-cap.md) out of the servers' hearing, and
[a block that a lone allocator's old disk lacked](bugs/lone-old-allocator-undoes-a-block.md). Their pages prove that the
servers cannot act otherwise. They do not excuse the answer that the operator gets.

`--wait` already waited for every active server. But a server reported a version as soon as it was in memory. With disks
that refused the write, or a loss of power just then, `--wait` said "Applied on all 3 servers", and after a reboot beside
one old allocator all three took even shares of the old cap.

| option | verdict |
| --- | --- |
| Hold the 2xx of a cut until K + 1 servers have it | No. A 2xx means "saved on a majority", and a region whose servers are down could not be configured |
| Call a server a straggler until the change is on its disk | No. One broken disk among 96 would make every `--wait` fail, though the others' records bind that server |
| Call it binding 2 s after K + 1 servers have recorded it, whatever the stragglers | No. A straggler may follow an outage policy from its own table, and the allocators cannot know which |
| Silence a lone allocator after a reboot | No. It would stop a region that one allocator can restart, and leaves the first row as it is |
| `binding`: no straggler, and recorded by half of the servers and by K + 1 | Chosen |

K + 1 records are in every set of N − K pledges. Half leaves room for the quarter of old disks that
[the storage](../docs/developers/storage.md#when-a-change-is-saved) allows, if K is at most a quarter of N.

A heartbeat now says how many of its versions are not yet synced. 0.5.0 ignores that field, and its servers count as
having recorded what they have applied, so it needs no level.

**Cost.** No write or message is added. The record is synced within a heartbeat, and half of the servers are enough, so
`--wait` is expected to take no longer on sound disks. While a server is dead, nothing is called binding, as before.

**`--json` without `--wait`** asked at once, before any heartbeat could have come, and so named every server as a
straggler. It now waits as the text does, for up to 150 ms. Leaving the fields out would have kept it faster, and broken
scripts that read them.

**Tests.** `SoundDisks/CutOnFailingDisks.*` and `Commands.JsonGives*`. The expected failures of the two rows asked for
what their proofs rule out. They now check that nothing is called binding in those histories, and that the cap holds from
the moment that it is.
