# No test noticed the removal of eleven safety rules

**Found by** a full run of `scripts/remove-rules`: 394 of 405 removals were caught.

**Cause.** Mostly a second guard covers the scene of the rule's test. The script does not search `node_test` or `telemetry_test`, so it missed three rules' other catchers. No rule was dead, and the product is unchanged.

| rule | why its test passed without it | what catches it now |
| --- | --- | --- |
| `late-greeter-keeps-no-large-slice` | The next plan's cut arrived with the welcome | The same test, which now loses that cut |
| `kept-copy-brings-the-changes-since` | The test allows a lag of six versions | A new test of the first version that the borrower goes by |
| `held-packets-do-not-outlive-a-move` | A held packet is looked up again as it leaves | A new test, in which the address moves back |
| `closed-ceiling-still-pays-its-group` | A batch is judged again if the table's version has changed | A new test, in which it has not yet |
| `nodes-agree-on-the-number-of-shards` | The test's owner had lost its region | The same test, which now checks that an invitation came |
| `cold-start-needs-clocks-that-agree` | The date was right again before the test looked | The same test, which now checks that the clock stays unset |
| `addition-outdates-a-removal`, `newcomer-may-have-run-while-the-book-was-away` | Probably the rosters in other servers' statements, which show the gap too | Two new tests, with those servers off |
| `lone-replica-has-applied-its-log`, `records-without-an-id-need-a-book-that-read-them`, `trusted-disk-has-lost-time` | Probably the server's own record, its witness record, and those rosters | Existing tests, whose scenes lack these |

The causes come from reading the code and changing the scenes; no second guard was taken out to confirm them. Each test in `caught_by` was seen to fail without its rule.

**Wrong guess.** That the late greeting no longer listed the large slice. It did.
