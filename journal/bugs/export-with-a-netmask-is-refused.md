# An export with a member such as 255.255.255.0 did not import

**Found by** the tester of clients and tools (a model).

**How it showed.** The API took that member, and the export of the region was then refused whole. 0.4.0 imported it.

**Cause.** [The check for netmasks](import-misreads-rows.md) is only in the reader of CSV.

**Fix.** Exports write such a member with `/32`.

**Test.** `GroupsFile.ReadsItsExport*`.

**Cost.** None. An export of 0.4.0 with such a member is still refused, with a message that names it.
