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

## An export that is cut between two rows

Such a file is byte for byte what `tidegate export | grep -v LAST` gives, so one of the two had to give way. An export now has a last column, `last_row`, which is `true` in one row.
A file is refused if it has that column, no `true`, and no finished row with an empty cell there. The tests are `GroupsFile.AnExportWithItsMarks*`, which cuts at every byte, and `GroupsFile.AnEditedExport*`.

| mark | why not |
| --- | --- |
| A last line, or a count in a comment | Readers of plain CSV meet a row that is no group |
| A count in the header, or in each row | Every edit that adds or removes a row is refused. A count in each row also changes every line of a `diff` |
| `true` in the last row, and nothing in the others | A script that filters an export and adds its own rows is refused. With `false`, the added rows show that the file is no mere beginning |

**Cost.** Removing the last row, and adding none, needs a `true` elsewhere. An export no longer equals an earlier release's byte for byte. That of an empty region has no such column, as it would look like a cut after the header.

A tester cut an export at every byte after a spreadsheet had saved it. With semicolons or CRLF, it passed if it ended after its header or inside its first row, as the column was looked for only as `,last_row` before a bare line end.
The test is `GroupsFile.AnExportThatASpreadsheetSaved*`.

## Open

A file without that column, which is cut between rows or inside its last column, is one that someone could have typed. No reader can tell the two apart, and typed files must import. `GroupsFile.KnownIssueAFileThatIsCut*` keeps this.
So it is for an export that is cut after someone has sorted its `true` upwards, or has added a row above the cut.
A script that writes files can add the column itself.

A second model read this argument and found it sound. It also cut an export at every byte on a real region. As written, no cut lost a group. With semicolons it passed as empty if cut inside its header. With every cell quoted it did too, or if cut right after the header, and it kept one group if cut after the first row's last comma. The last two have the column, and are now refused: `GroupsFile.SoIsOneWithEveryCellQuoted`. A file that is cut inside its header has no groups, so it changes nothing, and `--replace` refuses it.
