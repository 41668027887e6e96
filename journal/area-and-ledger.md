# Paying for traffic in area

> **Partly superseded** by [the core](core.md), where it speaks of tokens. The "desk" was the part of the owner that handed out tokens; [pools](../docs/developers/slices.md#tokens) do that now.

## The problem

The strict promise is about every sliding second, and a share changes hands many times a second. The usual meter, a token bucket with a
guard over the last second, needs special rules at each hand-over: a new slice has no savings, a cut must not leave credit behind, a debt
must be paid before the slice goes. Each rule that is forgotten leaks, and the first one starves: a new slice of 13 kB/s waits 115 ms for its
first packet even when the cap has been idle for an hour.

## Options

| design | why it lost, or won |
| --- | --- |
| A quota for the trailing second, with no rate | The simplest to prove, and an idle quota moves at once. But a dead server may have spent all of it just before its lease ended, so its share is stuck for a second more. Rejected on paper: it cannot keep the floor |
| Short-lived byte grants for everything | Exact, but a grant that lives V costs V of every second, so 1% needs 100 grants a second for each server and cap. Kept only for thin traffic (`thin-slices.md`) |
| A rate slice with a history of past shares | After a cut the window's worth shrinks as time passes, so the guard must look at future windows too. Rejected on paper as slow and easy to get wrong |
| **Area, split in proportion at a cut** | Chosen |

A cut splits the meter in two. The part that goes takes its fraction of the log and of the debt along, and is free when that debt is paid. What
remains looks as if it had never been larger, so one comparison guards it. "Free from" may be in the past, and the owner's ledger is just a sum and a list of
such times, so idle shares are handed on with their savings at no extra cost. Spending is counted in fractions of the cap, so a cap change touches
nothing.

## What went wrong

- **A raised share inherited an old debt.** The meter kept one "free from" time across cuts. A default slice of 0.5%, cut while 670 ms in debt and then raised to 45%,
  held all 45% for those 670 ms. It showed as 600 ms recoveries at the start of every run. Mending it took simulated peak shortfall from 0.193% to 0.140% (4b8dbe5).
- **A raise hastened a debt that lay ahead.** A larger share pays a debt sooner, but tokens are booked at a future time, and no share makes that time come sooner. With
  tokens booked 60 ms ahead, one simulated second held 102.02%. It was there before, hidden by 6 ms bookings. The meter's property test now spends ahead too (63a62e4).
- **Charging late tokens again does not work.** A server that froze between admitting and sending told the owner afterwards. If the desk's share had moved meanwhile, there
  was nothing to charge: 101.10% and 101.44% in the simulator. Such a batch is now cancelled (9e32b85). The late charge remains for a freeze inside the system call.

## The default slice

Simulated peak workload, seeds 2 and 3, 10 and 12 s, near 58b9f98 with only `kDefaultPart` changed:

| part of the cap in default slices | shortfall | slice and demand entries a second |
| --- | --- | --- |
| **50%** | 0.143%, 0.120% | 10,300, 9,200 |
| 75% | 0.141%, 0.127% | 10,700, 9,300 |
| 95% | 0.126%, 0.118% | 13,200, 11,500 |

The differences in shortfall are within what any small change causes. Half is kept, because a group that wakes up is then served in one round trip, without a recall from every server.
