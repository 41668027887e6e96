# An empty value uncapped a customer

## How it showed

`--members ""`, an empty `--members-file`, or a CSV row that ended before its members removed every member. `--if-version ""` wrote with no precondition.

## Cause

An empty list was a valid list, the option parser reads an empty value as an absent one, and a missing cell was an empty cell. So `--cap ""`, `--idempotency-key ""` and `--dir ""` were ignored too, the last in favour of the region in the environment.

## Fix

Every option of the operator commands refuses an empty value, except `--after`. `group set` refuses an empty list, and has `--no-members`. A row must reach its members cell, which may be empty.

## Tests

`Slips.AnEmptyValueChangesNothing` and `GroupsFile.RefusesARowThatEndsBeforeItsMembers`.

## Cost

A file whose groups without members lack the last separator is refused, with the line. A file that is cut inside or after its last members cell still cannot be told from a whole one.

## Review

A review found two twins. `override forward-all --all --dir ""` went to the region in `/etc/tidegate`, and `usage ""` printed every customer's bill, as `changes ""` and `rollout ""` likewise took the name for absent.
All are refused now; `Slips.AnEmptyNameIsNoAbsentOne` failed before.
