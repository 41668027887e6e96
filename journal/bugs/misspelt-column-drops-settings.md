# A misspelt column was ignored

**Found by** the tester of clients and tools (a model).

**How it showed.** `celings`, `minima`, `protected (y/n)`, `in shadow` and six more gave no error. So ceilings were missing, and a group that was only to be measured was enforced.

**Cause.** [The earlier check](import-misreads-rows.md) took only the same letters in another order for a slip.

**Fix.** A name is also near if it begins alike, has at most one letter too many, and lacks at most a third. Remarks in brackets do not count.

**Test.** `GroupsFile.IgnoresNoColumn*`.

**Cost.** An unrelated column with so near a name, such as `project` in a file without `protected`, must be renamed.
