# When most servers go or return at once

## The problem

`scripts/bench faults --only random-faults --seed 41 --seconds 120` cuts 90 of 96 servers off from the allocators for 500 ms, at 45.7 s.
Before 60745cd, three of five runs of that schedule had groups at 0% of their cap afterwards. In the one that was examined, every
server was leased and ready again about 300 ms after the heal, and there was no election. Yet the region's shortfall stayed at 55-73% for over four
seconds, until the next fault happened to replace the leader. The simulator does not show it, since code there takes no time.

## What was measured

Each time that a server became overdue, answered again, was proved silent or greeted, the owner searched every account for it. By 45 s there are
12,000 accounts, most of them idle. A timer round those searches, in a run that did not collapse, gave 50, 34, 45 and 36 ms in four successive quarters of
a second. Meanwhile the owner's turns fell from 1,800 to 215 a quarter second, and 13 links counted as too slow for tokens.

Our guess is a loop: a slow owner makes servers look overdue, and each that changes state costs another search. We never caught a collapse with the timer on.

## Options

| design | time to search for 90 overdue servers | runs of the schedule |
| --- | --- | --- |
| Search every account (62be5eb) | 50 ms | three of five collapsed. Shortfall was 3.4% in the one examined |
| A bit for each server and cap says where to look (60745cd) | 8 ms | neither of two collapsed. Shortfall 0.74% and 0.64%, emptiest second 90.5% and 87.4% |

The second makes the same decisions: the first 4,000 simulated seeds fail no check that they passed before. Two runs on a shared machine are too few
to call the collapse fixed. Gathering one turn's servers into a single pass was not built.

## Wrong guesses

- That an election followed the stall. One replay had one, but the examined collapse did not.
- That a short replay would show it. Thirteen seconds round the cut have 3,700 accounts, and recover at once.
- That the schedule's 9 MB/s of control traffic was a storm during the collapse. A run without one has 8.6.
