# An import undid a change of protection

**How it showed.** The tester of clients (a model) ended a group's protection while a file with no such column was staged. The switch protected it again.

**Cause.** A row without the field copied it when it was staged, and later followed only protection that was turned on. So that also outlasted a row that said `false`.

**Fix.** From level 2 the stage remembers which rows state it. The others follow the live group both ways. No other field has the fault, as a row replaces all of them.

**Test.** `KeptSettings.AChangeOfAnyField*` changes each field at each step of an import, and compares with the same change made before it.

**Cost.** A byte for each slot in a snapshot that is taken during an import.
