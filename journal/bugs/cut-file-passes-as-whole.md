# A file that was cut short passed as whole

**How it showed.** A review of [an earlier fix](empty-value-uncaps.md), by a model, left it: an export that ended inside its last row's members was imported, and the members that it lacked lost their cap.

**Cause.** Cells after `members` are optional, and so is the last line end.

**Fix.** A last row with no line end is refused if it alone has fewer cells than the header. An export has a column after `members` and fills every cell, so none that is cut can lose a member of a group.

**Tests.** `GroupsFile.AnExportThatIsCut*` cuts one at every byte, and `GroupsFile.ATypedFile*` has what must still pass.

**Cost.** Someone who types a short last row under full ones must end the line.

## Open

A file that is cut between two rows, or inside its last column, is byte for byte a file that someone could have typed. That column is `members` in many typed files, and ceilings or minimums in some exports. `GroupsFile.KnownIssueAFileThatIsCut*` keeps this.
A count or an end marker in exports would tell, but every program that reads them as plain CSV would then meet a row that is no group.
