# The second checker always failed, which hid new failures

**Found by** the review of the tests and judges of 0.4.0 (a model).

**How it showed.** `tests/promises --whole` exited with 1 on every release, because of [thin even shares](thin-even-shares.md). Only its text told whether something else had broken, and nothing bounded that miss.

**Fix.** Seconds of 63 to 90% of an even share, in trains, are printed as a known issue and fail no run. That is the range in `docs/known-issues.md`. An emptier second, a poor second without trains, and a poor mean still give exit 1. The last line says whether the known issue showed.

**Test.** `test_a_known_issue_fails_no_run_unless_it_grows_and_hides_nothing`.
