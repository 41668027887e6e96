# An import with no column for quotas removed them

**Found by** the independent tester, with a file that had `monthly_quota` in place of `quota`. Any file of a program written for 0.5.0 did the same.

**Cause.** An absent column read as an empty cell.

**Fix.** A row names the terms that its file has no column for, and keeps the live group's. A staged group goes on following the live one in
those, so a quota that is sold during a long import stays. If the two no longer fit together, the import ends with that cause. The answer names
unknown columns that speak of quotas.

**Not taken.** Refusing such a file would break programs that follow the manual of 0.5.0. Copying the terms in the route, from the view that
the preview reads, would undo a quota that is sold during the import.

**Tests.** `Quotas.AFileWithoutTheirColumns*`, `Quotas.OneThatIsSoldDuring*`, `QuotaTest.AnImportChangesOnly*`.
