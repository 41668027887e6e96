# The page made a paused server look overloaded

**Found by** the tester who tried the status page as a new user (a model).

**How it showed.** After a pause of 8 s it said "46 Mbps of 35.4 Mbps offered", and "1 server overloaded".

**Cause.** A backlog counts as offered when it came, and as forwarded when it left. So the figures can be right where "of" is not. And any full socket was called an overload.

**Fix.** The page says how much came earlier, and that the server lost packets unread.

**Test.** `PageFigures.TheBacklogOfAPausedServer*`, which gives the page those figures.

**Cost.** None.
