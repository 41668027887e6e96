# Idle credit shut a lane

**How it showed.** With `never_hold`, group A sent over its egress cap to group B through several workers. B then got 0% of its cap on that server, for good.

**Cause.** A worker draws credit for each cap of a packet before it knows whether another refuses it. A draw covers at least the packet, so a refused one left a whole
packet's worth open in B's bucket until that worker next saw B. A few of those fill a small bucket, and a raise keeps their cost in time. A ceiling that refused did the same,
and so did a packet that was passed on to the control thread.

**Fix.** When a batch lands, `WorkerCredit::trim()` gives back all credit beyond the lane's usual draw. It also keeps each worker's part within half the bucket ÷ workers, which covers a draw
that raced with a cut. It does not ask why the credit was left, so it holds for every kind of refusal.

**Tests.** `node_test IdleCredit.*`.

**Cost.** Two comparisons for each cap that a batch has drawn from.

**Not needed.** Reopening a lane that drops while it lies idle: a dropping lane's usual draws add up to an eighth of its bucket at most.

**Review.** `IdleCredit.*` fails without the fix; the simulated story of a neighbour's refused packets did not. 120 new schedules with `never_hold`, half of them with stalls, passed no cap, but those judge no floor. 450 random histories of workers with `never_hold` left none stuck, where four were without the fix; `IdleCredit.NoHistoryKeepsAWorkerFromTheWholeSlice` plays 96.

**Review.** That story spread each row over all workers, so each used up its own credit, and the neighbour's cap refused none of its packets. With one worker for each flow and a thinner neighbour, `NeverHolding.OrNotAGroupGetsItsFloor*` gets 0% without the fix.
