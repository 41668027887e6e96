# A new group took over a deleted namesake's bill

**Found by** the tester of clients and tools (a model).

**How it showed.** An import had deleted a group with 50,000 bytes. A new one of that name was made while a later import with its row was being staged, and forwarded 7,000. After the switch it was billed 50,000, with no gap.

**Cause.** The row got the lost group's serial by the view from before the staging, and a row's serial won over a live group's.

**Fix.** From level 2, a live group keeps its serial against a table's row, staged or not.

**Test.** `Identity.AGroupThatIsMadeWhile*`.

**Cost.** None. It is a rule of the log, so the race stays until `upgrade finish`.
