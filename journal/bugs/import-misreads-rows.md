# An import passed over parts of typed files

**Found by** the tester of the operator's tools (a model), whose files were lost, and again by the tester of upgrades (a model).

**How it showed.** Each of these was imported with no error:

| typed | what was lost |
| --- | --- |
| `10.0.0.1, 10.0.0.2` without quotes, before a column of notes | The second member |
| A ditto mark in the notes of two rows | The second row, and all between |
| A column called `ceiling`, `protect` or `shadow mode` | That whole setting |
| `10.1.0.0 255.255.255.0` | All but the first address of that network |
| `1.500 Mbps` among tabs | A factor of 1,000, where a point separates thousands |

**Cause.** Whatever lands in an unknown column was ignored unseen. A netmask is a valid address, and only semicolons made a point ambiguous.

**Fix.** Each is now an error that names its line and the remedy.

**Tests.** `GroupsFile.LosesNoItemOfAList*`, `GroupsFile.NorToTwoDittoMarks`, `GroupsFile.TakesNoNetmask*`, `GroupsFile.APointMayMean*` and `GroupsFile.IgnoresNoColumn*`.

**Cost.** A column of another meaning that is called `minimum`, say, must be renamed. A column after `members` with another name, such as `gateway`, may rightly hold addresses, so one that spills there is noticed only if the row has too many cells.
