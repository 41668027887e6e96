# A lab run that scored nothing passed

**Found by** the review of the tests and judges of 0.4.0 (a model).

**How it showed.** `lab run` printed "No promise was scored", and exited with 0. A script that reads only the exit code took that for a pass.

**Cause.** The verdict asked only whether anything was broken.

**Fix.** Such a run is invalid, and exits with 2.

**Test.** `Verdict.ARunThatScoresNothingIsNoPass`.
