# finish-stalls-allocators: `upgrade finish` with very many minimums stalled every allocator

**Found by** the tester of the fixes to caps (a model), on real processes. It was a regression of [minimums-need-an-owner](minimums-need-an-owner.md), and in no release.

**How it showed.** A region with 1,400 groups of 1,000 minimums was upgraded from 0.4.0. At `upgrade finish` the leader fell, servers lost their leases, and an unrelated full cap had a second of 45%.

**Cause.** The change that raises the level brings all minimums to the servers' tables. Every replica wrote that delta on its main thread, and gave it no weight.

**Fix.** `ChangePlanner` weighs and writes it, so a large one is made on another thread, like any large change. Servers would have taken it in one turn of their main thread too (seen by reading, not timed). They now take a heavy edit's minimums a few thousand in each turn.

The same change closes two gaps in which groups had no minimums in servers' tables:

- An import that was staged when the level rose. The delta now edits the staged table too.
- A write that was proposed before the rise and saved after it. The region's level now decides whether an edit has minimums, not the command's rules.

**Test.** `Minimums.ThatAreManyAreWrittenOffTheMainThread*`, `ServersMinimums.ComeWithAnImportThatIsStaged*` and `ServersMinimums.ComeWithAWrite*` all failed before. The servers' pacing has no unit test of its own.

**Cost.** With very many minimums, changes that follow `upgrade finish` wait until its delta is made and applied.
