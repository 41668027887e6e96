# A drain to K servers never ended

## How it showed

The leader saved 20 refused commands a second, and `status` said Healthy. With K = 0 the last server could be drained, and the region was healthy without one.

## Cause

The roster's size was checked only at the last step, the removal, when the server had already stopped for good.

## Fix

A drain, or a removal with `--powered-off`, is refused unless over K servers stay. Joining ones count, so a dead server of the smallest roster can still be replaced: add first, then remove.
Drains in older logs replay as they ran. For a region that is stuck so, the leader proposes no removal until a server has been added, and `status` says that one is needed.

## Tests

`PresentRules.NoServerLeavesUnlessMoreStayThanMayBeDead`, `RosterSteps.ARemovalThatWouldLeaveTooFewWaitsForANewcomer` and `Slips.TheLastServerCannotBeDrained`.

## Cost

Nothing.

## Review

The reproduction passes, and all three tests fail without the fix. Nothing new was found.
