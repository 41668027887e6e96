# The largest `PUT` cost servers their leases

## How it showed

With 96 servers on 32 cores, replacing 200,000 scattered /125s ended 43 leases. The same density shows it on a small machine: `scripts/bench-limits --servers 9 --groups 30000` on three cores.

## Cause

A server may be behind for one second, and the change took each 0.3 s of CPU. The address table held a prefix as blocks of 16^n addresses, so a /125 or a /29 was eight entries, and the replacement 3.2 million writes.

## Fix

Blocks hold 4^n addresses, so no prefix is more than two entries. Which commands count as heavy, and which are announced first, still goes by the old counts, because both are part of a saved command's result.

Runs alternate between 0f7d257 and the fix, with the allocators on the same three cores of an EPYC. Leases are those lost to the `PUT` of /125s and to its replacement.

| | before | after |
| --- | --- | --- |
| A server's CPU for the replacement, three runs | 273 to 330 ms | 130 to 177 ms |
| Of that, the table alone, in a throwaway loop | 233 to 247 ms | 38 to 40 ms |
| The same for /29s | 124 to 128 ms | 32 to 35 ms |
| Leases, 9 servers | 16, 3, 0 | 0, 0, 0 |
| Leases, 12 servers | 24, 21 | 5, 0 |

It was [run with 96 servers](large-write-starves-shared-cores.md) only later. Most of what is left is decoding the lists and finding the members that move.

## Tests

`AddressTable.APrefixOfAnyLengthTakesAtMostTwoEntriesAndTheRoomThatWasMade`.

## Cost

A look-up probes once for each size of block in its part of the address space, and there are now twice as many sizes. Among a million IPv4 prefixes of every length from /24 to /32, a packet took 52 to 72 ns against 43 to 48,
in a table of 13 MB against 32. Single addresses, and lengths that are multiples of four, need the same probes as before. The IPv4 filter grew from 64 to 128 KB.

## What is left

A server that cannot get 0.15 s of CPU within a second still loses its lease until it has caught up, as the change must bind it within 2 s. Two designs would move more of the work out of that second. Neither was built.

- Staging the call as an import copies every group, and there is only one stage.
- Putting the change in force as sorted lists beside the table, and writing the table afterwards, adds two binary searches to every customer's look-ups meanwhile.

## Review

A review read the table for masks and shifts that still assume 32 levels, and found none. The lost leases were not measured again.
