# The admin API and the operator's commands

Figures are from one 32-core machine, whose load average from other work was between 12 and 130.

## Keeping the API off the allocator's loop

Leases are renewed on the allocator's one thread, so nothing slow may run there. The API has threads of its own, and
posts the node closures that only copy pointers. A handler returns a closure that renders its JSON later, on an HTTP
thread. Single writes are callbacks, so that a lost majority cannot use up a pool of blocked threads; imports and
backups block a pool of four, because they read better as straight code. With 128 writers the first version saved
30,098 changes a second on 96 servers at load 13, against a goal of 5,000, so no batching call was added.

## Tokens stay in files

Tokens were first planned as hashes in the replicated state, to be managed through the API. That was dropped before it
was built: a replica that is catching up would honour a revoked token and refuse a new one, and checking each call with
a linearizable read would put `status` behind the very majority that it has to diagnose. Each allocator follows a file
instead, and `token list` shows whether all have the same names.

## Retries

The key that the log remembers is a hash of the caller's key and the whole request. A key reused for another change
therefore makes that change, instead of returning an old success. Trying the commands on a hand-started region with
TLS, and reading the client against what that showed, found three faults:

- Adding an allocator that was not running, while another was dead, was accepted. Leases then needed three of four
  replicas, and every server went headless. That step is now refused.
- The client reported the last replica's "the change was not made" even if an earlier attempt had timed out and might
  have saved it. It now reports the most uncertain failure.
- A frozen first endpoint would have held an export for its whole ten-minute timeout. Long calls now probe `/readyz`.

## An import broke the 90% promise

Staging was assumed to be harmless, as no step takes effect until the last. To check, 30,000 groups with 1.5 million
addresses were imported into 12 servers while the lab played a 400 Mbps workload. The emptiest second of a group over
its cap was 64-68% in three runs, against 96-98% in three runs beside them without the import.

The first guess was the short pause of each step. Freezing every server for 5 ms in every 30 left 97.5%, and freezing
the allocators for 10 ms left 97.7%, so that was wrong. Gaps between forwarded packets then showed stalls of 40-60 ms,
ever further apart: the address table moved 54 keys for each insertion, so each growth fell within one or two messages.

| Variant | Emptiest second | Longest stall | Import |
| --- | --- | --- | --- |
| 50 KB steps, as fast as the servers confirm | 64-76% | 61 ms | 3.4-5.3 s |
| The table moves 14 keys an insertion | 75-88% | 30-50 ms | 3.1-4.2 s |
| Also 20 KB steps and 24 KB batches | 86-96% | 21-34 ms | 4.7-5.4 s |
| 14 keys, 20 KB steps, 13 ms apart | 86-93% | 24-37 ms | 6.1-6.4 s |
| The same, with the servers' priority raised over the other work | 95-97% | 9-16 ms | 5.9 s |
| The same at 850652e, scattered addresses, ordinary priority | 92-97% | 14-28 ms | 6.0-6.3 s |

A fourth run with raised priority is left out of its row: every process stalled for about a second at a time, from
before the import began. The paced variant shipped. It doubles an import's time, which matters less than the promise.

With 96 servers on the one busy machine, an import still lost leases (44-152 in three runs). Servers waited for a core up to
70% of the time. A window of unconfirmed steps that halves when the servers are slow did not help: with the servers confined to
three cores it lost 457 leases against 251, and was dropped. Since 4c2f5a9 a server builds the table from a backlog and rests
when its turns come late; three imports and three restores into 96 servers then lost no lease. At 1,000 servers on 20 hosts, the switch of a
300,000-group import still cost two elections and nearly every lease, once (d2c518a).

## An import's memory

Parsing the whole file before packing it took the importing allocator to 421 MB for 1.5 million members. Packing each
row as it is read, and leaving overlaps to the preview that finds them anyway, brought that to 276 MB.

## Spreadsheets

Of 66 generated variants of a clean file, none was misread. Exponents and grouped thousands were refused at first; a
spreadsheet writes 400 Gbps as `4E+11`, so both are now read where they have one meaning. The parser is strict about
quotes below the header, because a quote left open in an ignored column would otherwise swallow the rows after it.

## Imports in the record of changes

An [import in stages](../docs/developers/changes.md#imports-and-restores), and every restore, has an entry with counts in the record of changes,
and one for each group that it changed. If those are over 1,000 groups, or have over 40,000 members before and after
together, it has only the first, which every `group=` lists. Hanging up before its switch calls it off.

## Switches

Neither of these gains speed, so neither was timed.

| switch | what it gains | why it is off |
| --- | --- | --- |
| `allow_plain_http`, and `--allow-plain-http` on the commands and the lab | No certificates to issue or renew on a network that is private or already encrypted | Tokens would cross the network in the clear |
| `group set --replace` | A script that holds a group's whole definition need not read the group first | Members that the command does not name lose their cap |
