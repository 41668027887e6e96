# `import --replace` deleted groups past its guard, and said "0 deleted"

**How it showed.** An independent tester added 500 groups to 3,000 while an import was staged. It deleted them without `--allow-mass-delete`, and printed `0 deleted`. 0.2.0 did too.

**Cause.** The guard and the counts came from the preview, before the staging.

**Fix.** The switch checks the deletions again, in the state machine, and its result carries the counts. Switches in earlier logs do not ask for that, so they replay as they were.

**Test.** `Importing.CountsAndGuards*`.

**Not changed.** A small import that is one command still reports its preview's counts. It deletes nothing.
