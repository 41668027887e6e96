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
