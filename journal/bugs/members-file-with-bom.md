# `--members-file` refused a byte-order mark

**Found by** the tester of clients and tools (a model).

**How it showed.** A list that Excel or PowerShell had saved got exit code 2, though `import` reads such files.

**Cause.** Only tables were decoded.

**Fix.** Both go through `csv::text_of()`.

**Test.** `Slips.AFileOfMembersMayHaveAByteOrderMark`.

**Cost.** None.
