# The page's events were out of order, and some had no time

**Found by** the tester who tried the status page as a new user (a model).

**How it showed.** Times rose and fell down the list. A server's admission had none, and yesterday's events had only a date.

**Cause.** The list was in the order of saving, and the leader put no time on the steps that it takes by itself.

**Fix.** The page sorts by time, and gives the date as well where it is not today. The leader times its steps. An older step without a time is shown as after the event before it.

**Tests.** `PageFigures.EventsAreInOrder*` and `WatchedCluster.AStepThatTheRegionTakes*`.

**Cost.** None.
