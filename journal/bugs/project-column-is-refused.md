# A sheet with a column `Project` was refused

**Found by** the tester of clients and tools (a model).

**How it showed.** The import asked to call that column `protected`. `shard` and `show` were taken for `shadow`. 0.4.0 ignored them.

**Cause.** The new check for misspelt columns went by letters alone.

**Fix.** A column that only resembles a flag's is ignored if most of its filled cells are no flags. At first one such cell was enough, and the tester of upgrades (a model) showed that a single `n/a` then hid a misspelt `shadow`.

**Test.** `GroupsFile.TellsAnotherColumnFromAMisspeltFlagByItsCells`.

**Cost.** Such a column is still refused if it is empty or holds only flags, as that is ambiguous.
