# Bursts ended their episode early

**Found by** the tester of the fixes to bills and events (a model).

**How it showed.** Bursts 9.5 s apart each had their own `provider_drops` and `provider_drops_ended`, although an end needs 10 quiet seconds.

**Cause.** Only the next two seconds tell a burst from the start of a flood. `ConditionWatch` counted a second as quiet while it waited for them.

**Fix.** Quiet time counts only up to the first second that is yet to be judged.

**Test.** `Conditions.ASecondThatIsYetToBeJudgedIsNotQuiet`.

**Cost.** An end can be reported about 2 s later. Its time stays the same. By reading, an episode that begins in those 2 s joins the one before.
