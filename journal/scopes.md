# Networks, defaults, blocks, exempt peers and protection

Two tenants with one address on different VXLAN networks shared one cap and one bill. A provider also could not suspend a customer, catch an address that provisioning forgot, or leave its own storage out of caps and bills.
Each of these has to pass through the log, snapshots, staged imports, the feed, tables that peers lend, backups and `explain`. So each was made a case of something that already does. The other options below were weighed on paper, and not built.

| need | chosen | in place of |
| --- | --- | --- |
| A member on one network; a default | A *scope* in the padding of `Address`. Each scope is an address space of its own, so all set arithmetic holds as it is | Lists of their own in a group, each with its own edits, deltas and history. Or storing a default as the pieces that nobody has: a /10 with a million holes is millions of pieces, and changes with every member |
| Exempt peers | A group in a mode of its own. Both ends of a packet are looked up anyway, and a prefix that overlaps a customer's member of the same scope is refused | A list in the region, with a second table and two more look-ups |
| A block | The cap 1, which is below every other. Early cuts and withheld raises then apply to it unchanged | A flag, which each of those rules would have had to learn. 0 marks an unused slot |

Earlier logs may hold a refused command with a cap of 1, so only commands under `FOURTH_RULES` can block.

## The table

Each of the four ranks has a table, made with its first member. A table for each network would cost some 50 KB each, so all networks share one, with the network folded into an IPv6 key. IPv6 members longer than /96 do not fit, and take two more probes.

Adding a member over a default is one insertion. But one change can move an address between ranks, and a heavy one is written while packets flow. So such a change keeps all that it removes visible until its end, writes the winning ranks first, and has a look-up start again if it saw two ranks change.

## What wins

- A block beats an exemption and `forward-all`. It needs no share, so an outage is no reason to lift it. The price is that a cut-off server keeps a block that has since ended.
- Shadow mode with a block is refused, as one of them would have had to lose silently.
- Exempt traffic counts as having no cap, so a server that may have missed a change drops it. Falling back on the customer's cap would have billed it.
- A `PUT` or a row that does not name protection leaves it, or older scripts would remove it unawares.
- `tidegate_packet` has two spare bytes, and a network needs three. A larger one would break every built program, so the single steps got a call that names the network.

## Figures

[Performance](past-figures.md#kinds-of-member-on-040) has the look-up with each feature. Looking up the stems of a batch together took IPv6 on networks from about 160 to 120 ns.

A region that uses none of this runs the same passes, and seven more instructions a packet to read the network. Parsing and looking up took, as the median of five alternate runs on a busy machine, with the worst in brackets:

| ns a packet | dense IPv4 | scattered IPv4 | IPv6 |
| --- | --- | --- | --- |
| before | 11.4 (14.0) | 25.0 (25.7) | 33.1 (33.7) |
| after | 10.8 (14.0) | 25.8 (29.3) | 33.8 (38.4) |

On 3 servers and 3 allocators that shared four cores, with 30,000 groups and 1.5 million members, once each:

| | plain | a network for each group |
| --- | --- | --- |
| import, until in force | 4.8 s | 4.7 s |
| export; backup | 0.26 s; 0.07 s | 0.57 s; 0.11 s |
| a block, until in force | 0.14 s | 0.13 s |
| a default, an exempt group or a member with `@`, until in force | 0.10 s | 0.10 s |
| private memory of an allocator; of a server | 103 MB; 27 MB | 178 MB; 53 MB |

Two tenants with one address, each at 90% of its cap, now both keep all their packets.

## What went wrong

- The kernel first looked up both ranks in one function, and Linux 6.1's verifier gave up at its million instructions. It now calls one exported function twice. The sampling of addresses had to be exported too, which leaves 866,000. Exporting the demand report as well would leave 796,000.
- A blocked cap first had a gate from the start, as drops are gathered through gates. 200,000 idle blocked groups then took a server from 74 to 624 MB, and walking the gates cost it its lease. The gate now opens with the first drop.
