# Ceilings, mapped addresses and serials in the configuration

No option here was timed against another. Each was chosen by what it would break.

## Where a server keeps ceilings

A ceiling is a slot with a parent, so the policer and the owner treat it as one more cap. The address table must then lead to that slot.

Cutting the ceiling out of its group's prefix would keep one table. But one address out of a /64 leaves 64 prefixes, which take 240
entries at 16 levels, and every other address nearby would pay a probe for each level. So ceilings are in a second table, and a bit for
each group says whether to look there. That needs ceilings to be disjoint across groups, which is why each must lie wholly among its
group's members.

Ceilings count towards the limit on groups. A limit of their own would need more than 1,000,000 slots, and snapshots store that number.

## Old logs must replay as they did

A replica replays the log of the last release with today's code. A command that was acknowledged must not be refused now, nor the reverse.

| change | what would have gone wrong | what is done |
| --- | --- | --- |
| `::ffff:100.64.0.1` is IPv4 | Two acknowledged groups would overlap, and the later would vanish | The state machine takes members as they come. Parsing unmaps them, and the leader rewrites stored groups with ordinary changes |
| 2^64 - 1 means `unlimited` | A cap that was refused as too high would come into force | A command must also set `may_be_unlimited` |
| A group that comes back keeps its serial | Replay would give other serials than usage was booked under | The importer picks the serial, and the command carries it |

## Which groups come back

A backup holds serials, but a CSV file does not, and the file is what an operator reaches for after a bad `import --replace`. So replicas
remember deleted groups. One that an import deleted gets its serial back from the next import. One that was deleted by name does not, as
its name may go to another customer.

## Under random faults

Two scripted runs were all that took ceilings through faults in the simulator, and its check of the ledger watched only groups. It now watches ceilings too, and `sim fuzz --family ceilings` draws them at random.

On `5b57040`, seeds 0 to 999 passed no cap and no ceiling; the fullest strict second was 100.20%. Three missed the floor of a cap that was itself offered huge trains (119, 202, 250). Five more missed it on a cap that was not:

| seeds | cap | got | beside it |
| --- | --- | --- | --- |
| 155, 377, 441, 818 | a ceiling of 10 Mbps, with smooth traffic | 80 to 87% | Another address of its group of 20 Mbps got 8 to 10 Mbps, in trains of 80 or 180 kB |
| 338 | a receiving group | 71% | Its sender's full egress cap also carried trains of 180 kB |

In each, the packets also pay a cap that has huge trains. The auditor calls a miss one of huge trains only if the cap that missed has them, so it counts these as plain misses.

## Whose drop it is

An operator's trial gave an address that was offered 81 Mbps a ceiling of 20, in a group of 50. `explain` then blamed lagging slices for 22 Mbps, and over half of the drops reached the metric behind
`TidegateDropsBelowCap`. A server does not ask for a packet that a full cap is likely to refuse, and it counted that drop at the last cap whose slice had no room, here the group. Counting it at a full cap mended that on a quiet host.
On a busy one the group, which had just been full, still counted as full, and took the blame again. So an excess packet's drop now counts at the full cap that gave it the least chance. The same fault made a full sender's drops appear under its receiver.
