# Nothing said that wrong clocks had made a gap

**Found by** the tester of the fixes to [cold starts](cold-start-moves-the-clock.md) (a model).

**How it showed.** Every interval had a gap of `unknown`, and `status` had no word of it.

**Cause.** Only bills read the list of stops whose length is in doubt.

**Fix.** `status` has a note for each such gap, for as long as bills show it.

**Test.** `Billing.StatusSaysThatTheClock*`.

**Ruled out.** Counting it as a problem. A gap that has ended cannot be mended, and one that lasts can take weeks to end. Scripts that wait for a healthy region would hang for as long.

**Cost.** None.
