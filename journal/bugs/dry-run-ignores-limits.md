# A dry run approved an import past the region's limits

## How it showed

45 groups of 10,000 ceilings, or one more group in a full region, passed `import --dry-run` and were refused by the import.

## Cause

The preview counted the file's rows, and not ceilings, members or the groups that stay.

## Fix

It totals the outcome in a `RegionSize`, which the catalog's own check uses too, and blames the row that passes the limit.

## Tests

`PresentRules.ADryRunCounts*`.

## Cost

The import is now refused before it is staged, with 400 and the line in place of 413.

## Review

The reproduction passes, and both tests fail without the check. A dry run of a mass deletion said that the import would be refused, yet exited with 0. It now exits with 1, as `Commands.AFileCutShort*` asks; that test used to ask for 0.
