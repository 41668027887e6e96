# judges-miss-breaches

**Open in part.**

**How it showed.** The auditor passed 11 planted breaches of 11, and the second checker 3 of 3.

**Causes, and what is mended.**

| planted | cause | state |
| --- | --- | --- |
| A raise, or a move to a roomy group, binds late, never, or is undone (4 cases) | Only the floor could show it, and that needs demand over the new cap | Fixed: from 2 s on, demand under the new cap must not be held to the old one |
| A moving address pays no cap, with a lease or without (2) | Its packets were charged to neither group | Fixed: they are held to the sum of both caps, or of both even shares |
| Nothing passes while a trickle comes and goes, an idle server flaps, or a change is unanswered (3) | Each restarts the group's 2 s | Open |
| Nothing passes without a majority | Only `sim fuzz` judges safe shares and holds | Open |
| A cap that is never scored does not show in the unscored share | A second counts if any cap was scored | Open |
| The second checker's three | It shares these definitions | Open |

**Tests.** `PlainBreaches.*` in `audit_test`, where the open ones are expected failures, and `test_known_issue_*` in `tests/promises/test_doctored.py`.

**Cost.** None to the product.
