# A file that was cut short passed as whole

**How it showed.** A review of [an earlier fix](empty-value-uncaps.md), by a model, left it: an export that ended inside its last row's members was imported, and the members that it lacked lost their cap.

**Cause.** Cells after `members` are optional, and so is the last line end.

**Fix.** A last row with no line end is refused if it alone has fewer cells than the header. An export has a column after `members` and fills every cell, so none that is cut can lose a member of a group.

**Tests.** `GroupsFile.AnExportThatIsCut*` cuts one at every byte, and `GroupsFile.ATypedFile*` has what must still pass.

**Cost.** Someone who types a short last row under full ones must end the line.

## An export that is cut in its last column

It lost ceilings, minimums, protection or shadow mode, and one that was cut in its header passed as empty.
A file with no last line end is now refused if it is otherwise as an export is: that very header, every cell, and rows in order of name. A last cell of `true` or `false` is whole, and passes.
The test is `GroupsFile.NorDoesOneThatIsCutWithinALine*`. The cost is that a script which strips the last line end from an export with ceilings or minimums gets that message.

## Open

An export that is cut at the end of a row is byte for byte what `tidegate export | grep -v LAST` gives, and 0.4.0 imports that on purpose. A typed file that is cut inside its last column is one that someone could have typed. `GroupsFile.KnownIssueAFileThatIsCut*` keeps this.
These marks were worked out, and not built, as each breaks programs that follow 0.4.0's manual:

| mark | what breaks |
| --- | --- |
| A last line, or a count | Readers of plain CSV meet a row that is no group |
| A column that says `first`, `middle` or `last` | Removing the last group with `grep -v`, and comparing an export with an earlier one. The project's own tests do both kinds of thing |
| Needless quotes in the first and last rows | The same, and `awk` reads those cells wrongly |

A backup has a checksum, and `--replace` refuses to delete much.
