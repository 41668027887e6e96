# A group that an import brings back lacks its top-ups

**Open.** Found by the independent tester.

`import --replace` deletes a group by mistake, and the next import gives it its old serial, and so its month's bytes. Its top-ups went with the
deleted group, so its quota can bind though it had bought more. A restore brings them back, and so does repeating them.

**A fix** would keep the month in the group's `Departure`, which needs a field in the image.

**Test.** `Quotas.KnownIssueAGroupThatAnImportBringsBackKeepsItsTopUps`.
