# The drops of the second server to come back got no event

**Found by** the tester of the fixes to state and bills (a model).

**How it showed.** Two servers were cut off together, and came back 12 s apart. Only the first one's group got `provider_drops`.

**Cause.** [A second was looked at again](cut-off-server-has-no-drop-event.md) only once.

**Fix.** It stays on the list for the servers that are still away.

**Test.** `Conditions.SoDoesWhatASecondOneDropped*`.

**Cost.** One more sweep of those seconds for each return.

**Two more had one cause:** only the last second of each condition was kept. A cap that had had a later event got none for the earlier drops. And the tester of clients (a model) found that three episodes of 2 s on an unheard server became one of 42 s.
Revisits now collect whole episodes, and report each that the log lacks, once no other of that cap and kind is open (`Conditions.EachOfItsEpisodes*`). They no longer go at one a second.
The tester's script still failed after that. The server's answers did come now and then, but no sweep waited for them, and the seconds that lacked it held the condition open. Calls now wait for a server that any allocator hears, which costs them 0.7 s if the link is wholly cut.

**Two episodes were one,** as the tester of these fixes (a model) found. A condition that is open when the leader stops hearing a server is held open, as it may go on there, and any later sighting extended it. One that comes after 10 quiet seconds now ends it, and begins its own (`Conditions.AnEpisodeFromBeforeACut*`).
