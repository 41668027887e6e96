# A leader that could not replicate

## How it showed

The leader's switch port had a smaller MTU than the rest, or a firewall dropped TCP to it. Every write got 503 for as long as that lasted, and `status` blamed the two good replicas.

## Cause

Heartbeats are datagrams and appends go by TCP. The heartbeats kept the followers loyal, and nothing watched the appends. A hand-over could not help, since it needs a follower with the whole log.

## Fix

Each answer to a heartbeat names the end of the follower's log, synced or not, which tells a stuck path from a stuck disk. The leader steps down if an entry has waited a second
while a majority answers and has received nothing new. Large entries get 2 s more for each megabyte, up to 5 s in all. It says why in its log, and does not campaign for 2 s, as its own log is the longest.
The new leader then reports it as the unhealthy one.

## Tests

`PoorStreams.ALeaderWhoseAppendsDoNotArriveIsReplaced`, and `ALeaderStaysIfItsAppendsWaitForDisksOrAreMerelySlow` for the other side.

## Cost

Two numbers more in each answer to a heartbeat. A leader whose paths to a majority carry less than about 4 Mbit/s may step down during a large write, which then fails.
If another replica is down as well, the rest are no majority, and the leader stays. Among five it then [sends its entries through a follower](leader-of-five-starves-two.md).

**Review.** The first reproduction passes, and the test fails without the fix. It missed [a leader of five with one follower down and two starved](leader-of-five-starves-two.md).
