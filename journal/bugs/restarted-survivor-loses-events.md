# A survivor that restarted lost its events about nodes

**Found by** the tester who checked a record against the promises (a model), with [changes-of-leader-garble-episodes](changes-of-leader-garble-episodes.md).

**How it showed.** Two allocators were down, and a server died and came back. The third allocator then restarted. The log never told of that server.

**Cause.** Without a majority, events waited in memory. Those about caps can be found again in the servers' records, but no record says when a node was heard.

**Fix.** From level 2 the watcher also writes them to its telemetry file, and its next process takes them over (`telemetry/rates/held_events`).

**A second fault** showed in the test. If another allocator led after the outage, it read the survivor's `server_down`, found the server well, and logged `server_up` with the present time before the survivor's own came. The survivor now submits both at once.

**Tests.** `Survivor.ThatRestartsTwice*` and `.DatesAReturn*`, and `Events.ASurvivorThatIsKilled*` on real processes.

**Cost.** A small write for each report that cannot be saved at once. It is synced with the usage, so a power cut can lose the last 2 s.

**What that left open.** If a leader has logged the survivor as down, the survivor drops all that it held, as it may have been the one that was cut off (`Survivor.KnownIssue*`). The dates could tell those cases apart. But readers would then be told, perhaps days later, that a healthy node is down, with an end that can only be guessed.
It is enough that the log had it as down when the outage began. A stall did that to `Events.ASurvivorThatIsKilled*` in 1 of 90 runs with random stops of up to 1.6 s, so that test now begins once the log has every node as up.

Nor does a restarted allocator watch before it has met a leader, as it cannot know which conditions the log holds open. So nodes that come and go in the rest of the outage get no events, or late ones. The tester of this fix (a model) found that, and `Events.KnownIssueASurvivorThatHasRestarted*` shows it. The simulated survivors do not, as they are always given the log.
No fix was built. Watching against the log on its disk would also make every allocator report, at each start of a whole region, the nodes that have yet to start.

**The rest is closed** from level 3. A leader logs `nodes_unknown` and `nodes_known` round any time of over 5 s in which it knows of no leader that could save. It begins at the later of its own last such moment and [the log's mark](../final-events.md). So nothing is left out in silence, whoever watched.
That span also tells a survivor that was logged as down which of its events no leader can contradict. It submits the whole episodes that lie inside, and drops the rest. `Survivor.TellsOfNodesThough*`, `.ThatComesBackLast*` and `.OrNoneAtAll*` show it.
A restarted allocator still does not watch before it has met a leader.
