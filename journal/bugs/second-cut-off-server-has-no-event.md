# The drops of the second server to come back got no event

**Found by** the tester of the fixes to state and bills (a model).

**How it showed.** Two servers were cut off together, and came back 12 s apart. Only the first one's group got `provider_drops`.

**Cause.** [A second was looked at again](cut-off-server-has-no-drop-event.md) only once.

**Fix.** It stays on the list for the servers that are still away.

**Test.** `Conditions.SoDoesWhatASecondOneDropped*`.

**Cost.** One more sweep of those seconds for each return. A cap that has had a later event of the same kind still gets none for the earlier drops.
