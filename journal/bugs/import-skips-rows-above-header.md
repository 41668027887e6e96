# An import skipped the groups above its header

**How it showed.** An independent tester put an export through `sort`, so the header landed among the rows. The import applied only those below it, and `--replace` deleted the others. 0.2.0 did too.

**Cause.** Whatever stood above the header was taken for a spreadsheet's title.

**Fix.** A line there that has a mode or members in their columns is an error that names the header's line, unless it begins with `#`. Titles are skipped as before.

**Test.** `GroupsFile.RefusesGroupsAboveTheHeader`.

**Review.** At first two caps made a line a group, and an independent tester's row of totals was refused: `GroupsFile.SkipsTotals*`.

**Not changed.** The tables of a scenario still skip all that is above their headers.
