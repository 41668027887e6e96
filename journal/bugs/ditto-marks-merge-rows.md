# Two ditto marks gave one customer the next one's members

**Found by** the tester of clients and tools (a model).

**How it showed.** With a `"` in two rows of a column of notes that was not the last, the import exited with 0. The first group had the second's caps and members, and `--replace` deleted the second.

**Cause.** CSV reads the two marks as one quoted cell. [The earlier check](import-misreads-rows.md) looked for a whole row inside that cell, but it holds the tail of one and the head of the next. It also refused a sound note that listed addresses.

**Fix.** A row that spans lines is refused if two of its lines, read without those quotes, each have a mode in the mode's column.

**Test.** `GroupsFile.NorToDittoMarksInAnyColumn`.

**Cost.** A note that quotes a whole row of the table is refused too.

**What failed.** The first version missed rows whose notes held a comma, some of which the earlier check had refused. The tester of the fixes (a model) found that. The mode may now stand as many cells later as the line has too many: `*NorToStrayQuotes*`.
