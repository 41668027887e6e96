# A group that an import brought back lacked its top-ups

**Found by** the independent tester.

`import --replace` deleted a group by mistake, and the next import gave it its old serial, and so its month's bytes. Its top-ups had gone with the
deleted group, so its quota bound though it had bought more.

**Fix.** A `Departure` keeps the group's month, and `keep_identities()` gives it to the row. An import records its departures before its switch, so
a change between the two records the group again. A namesake that is made meanwhile gets nothing.

**Tests.** `Quotas.AGroupThatAnImportBringsBackKeepsItsTopUps`, `Quotas.ANamesakeThatIsMadeMeanwhile*`.
