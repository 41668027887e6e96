# Testing the core against a record of who owns what

## The problem

The new core keeps safety in `src/enforce` and `src/ledger`. Random schedules rarely reach their corners: a leak
needs a debt, a change of slice and the end of a rung within some tens of milliseconds, while every other server is full.

## Two kinds of test

**A brute-force record.** A test drives one meter, one server's allowance or one ledger at random, notes which share it
owns at each instant, and compares every window's traffic with that. The meter and the ledger passed. The allowance leaked in four ways:

| history | excess in one window, at an even share of 25% |
| --- | --- |
| a raise just before the vouch ends: the ladder's cut carried off a part of a debt that the raise had never paid | 17.8% of the cap |
| an unvouched server is cut and raised again with a backdated share, and spends the even share twice | 24.9% |
| a headless server confirms a cut as long unused, because its meter does not follow its slice | 2.5% |
| a headless server forfeits a slice, and does not name a debt that outlasts the spell | 0.02%, in one seed of 1,500 |

Reading found the first three, and the record the fourth. The figures are beyond that server's share, in scripted worst cases. After the fixes,
37,500 seeds of the allowance and 15,000 each of the meter and the ledger pass.

**A planner that proposes at random**, in whole regions. It is a pure function of the situation, so a seed replays. Absurd plans
seldom let traffic near the cap, so a third of the owners are merely greedy, and a third run the real planner with lapses.
It passed no cap in 1,000 seeds of each family. At first it crashed 24 of 60, as the accounts trusted a plan to have a slice for each claim.

It does find leaks. In 24 seeds, without the ledger's limit 8 fail, without the meter's guard 21, and with tokens that are never charged 14.

## A wrong guess

A test of a new owner seemed to show that it charges what servers hold, and passed without that rule. The old pool, of 0.2% of the cap,
was in debt for over 100 ms, and a new owner hands out nothing until then. Only `scripts/remove-rules` showed that the test was idle.
