# Events that are final up to a mark

## The problem

Five known issues had one cause. Each leader judged the present second on whatever servers answered, revisited other seconds later, and fitted what it found round what the log already had. Survivors of an outage did the same in private, and the two were merged.
Each of about ten fixes added a rule. Episodes were still split, merged, late, lost or doubled, and no reader could tell which.

## The design

`telemetry/events/cap_watch` reads the servers' recorded seconds strictly in order, and each report carries a mark: the second up to which the log now has every event. A new leader needs only the log. It reads the 10 s before the mark again, to learn when each open condition was last seen.
A replica without a majority no longer looks at caps, since the records wait for six hours. A missing record is a condition like any other, `traffic_unknown`, and a cap's event near one says `uncertain`.

The options below were weighed by reading, except where a test is named.

| question | chosen | not chosen |
| --- | --- | --- |
| A server's record is missing | Wait 30 s, then log it as unknown and stop waiting for that server | Not waiting: every brief cut would lose its drops' events. Waiting for good: one dead server would stop all events. Telling its seconds after its return: that is what split episodes |
| What the mark carries | One number | When each open condition was last seen. That saves the 10 sweeps, but each report would grow with the number of full caps |
| How often it is written | With each event, and else every 30 s: 10 writes in 5 idle minutes, by `Observers.WriteTwiceAMinute*` | Every second. Or never, which makes a new leader read hours |
| A possible burst, which needs two more seconds | The final second waits, and a look ahead tells the beginnings that no verdict can move | Only waiting. A large region always has such a cap, so every event would take 4 s |
| More events than the limit | They queue in order. Five minutes behind, it skips to the present, and says so | Merging a cap's waiting episodes, as before: the log would depend on how fast it was written |
| Running beside 0.5.0 | The same code. The mark and `uncertain` are new fields inside bytes that 0.5.0 neither checks nor needs, and no event is applied by them. Only the new kinds wait for level 3 | A second path. A leader of 0.5.0 sets no mark, but its newest event serves as one |

## How it is checked

`tests/telemetry/true_history.h` knows in which seconds each condition really held. Every event must be true or uncertain, and may be uncertain or left out only within 10 s of a span that the log calls unknown. With no record lost, the log must be exactly the truth.
`RandomHistory` drives the class alone through elections, outages, absent servers, bursts, and reports that are lost, cut short or late. `RandomFaults` drives real recorders, books and observers on a fake clock. Beyond the seeds that CI runs, 6,000 and 600 passed.

Real processes rolled from 0.5.0 to this release, back, and forwards to level 3, with one cap full for 9 s in every 23. After each of the 12 restarts all allocators had the same log. Of 13 episodes, 11 were told to the second. The other two were told as one, as a server's quick restart had left 3 s between them unknown.

`scripts/bench-watch --groups 1200000 --busy 10000` ran once for each release, on two cores. A server's stall gave 2,944 episodes, all ended within 25 s, and writes beside them took 6.8 ms (88 at most). 0.5.0 gave 2,668, with 6.9 ms (179). With 30,000 busy groups those two cores were overloaded, and events fell behind their limit.

## Wrong guesses

- I took it that a new leader may simply go on from the mark. But if a server dies with the old leader, the 30 s since the mark lack it, and a cap that stayed full got an end. The old leader would have logged a real end, so those seconds now end nothing.
- Holding a condition only *during* unknown seconds was not enough. The first known second after a drain, or after a full disk, ended it a moment before it showed again (three tests). An end now needs 10 quiet seconds that are known.
- The look ahead at first noted missing servers as the final pass does. One seed in 20,000 then had an uncertain event with no unknown span near it.

## Cost

I expected less code, and it is about 80 lines more: the unknown spans and the look ahead took the place of the guessing.
A server's death delays all events about caps once, by up to 30 s. What a server drops in a cut of over 30 s gets `traffic_unknown`, and [uncertain events once it is back](bugs/maintenance-looks-unknown.md#a-long-cut).
After an outage, present events wait until the leader has caught up. Before level 3, each new leader waits again for a server that is down.
