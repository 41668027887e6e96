# One cut link kept every cap from getting a second event

**Found by** the tester of the fixes to state and bills (a model).

**How it showed.** Only the link between the leader and an idle server was cut. A cap that filled three times on another server got one pair of events, which no release did. The idle server got `server_down`, as in 0.4.0.

**Cause.** [An earlier fix](unheard-server-eases-a-full-cap.md) held every condition open while a running server was unheard. And the leader called a server down a second before it counted as reached by others.

**Fix.** A condition is held open only if it was last seen before such a server went missing. A server that any allocator reaches is not down.

**Test.** `Conditions.UnlessItShowedWithoutThatServer`. The false `server_down` has only the tester's run.

**Cost.** A cap whose traffic moves to the unheard server meanwhile is called eased.
