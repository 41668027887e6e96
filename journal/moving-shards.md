# When a shard may move to even out the load

## The problem

At `4cbc3535`, three fixed seeds missed the floor, each in a second with a planned move and no fault. The cap broke a promise so that
the allocators would be even, which nobody is promised.

A trace of `storms` 552, with round trips of 5 to 10 ms, shows where a move's 85 ms go:

| step | ms |
| --- | --- |
| The old owner has promised the heir's ballot and stops, and the heir waits for its majority | 11 |
| Notice, knock, invitation and greeting, for a near server | 15 to 19 |
| The last server's greeting, after a loss | 32 |
| Welcome, ask and token | about 15 |

So the pool's debt, which the notice keeps short, was not the cause there. I had guessed that it was.

In 834 new storms (from 3000000) none missed. Of the 29 whose emptiest second was under 95%, 12 had a change of owner in it. The fixed seeds'
rate of two in 4,000 is thus not known to be worse than that of earlier releases.

## Options

Only the last was built.

| option | verdict |
| --- | --- |
| Knock and be invited before the move | Saves one round trip of six. The wait for the last greeting stays |
| The old owner lends on until its servers leave | Saves the first row |
| The old owner sends each pool's share, log and open tokens to the heir | Leaves only each server's own handshake. It needs an owner that is open for some caps alone, and a proof that no owner came between |
| Move only if each full pool's last second can afford it | Would have allowed 552, whose straggler could not be foreseen |
| Move shards in use only if the owner's threads are busy | The best rule for real machines, but it needs a threshold, and simulated code takes no time |
| **Shards in use stay while their owner has no more of them than its part of all shards** | Chosen |

Such an owner has no more busy shards than each has in an even and fully busy region, so there is little load to even out. Its idle shards
still go at once, and the others as they fall idle. The rule needs no new number, no message and no level.

## What it gained, and what is left

| | before | after |
| --- | --- | --- |
| Eight flows between 16 full caps, as a paused replica returns: seeds that miss | 4 of 20, down to 87.4% | 0 of 10 |

**It does not make a move cheaper.** A region with traffic on the pools of nearly all shards moves them as before, and the random storms,
which have four groups, no longer try that. `ScriptedNewOwner.GetsItsShardsBackSoon*` does, and so do 100 storms on three shards, for the caps alone. I looked for a scene that still misses, to keep as an
expected failure: the one above with all shards in use, in several forms. None of about 130 runs missed, and I do not know why they differ so from the first row.
The known issue stays listed, since the cost of a move is the same. [A scene with lost messages](bugs/moving-shards-cost-the-floor.md) was found later.

Most of the other seconds under 93% had jumbo packets on a cap of 10 Mbps, whose [holes return each second](bugs/burst-returns-as-a-hole.md).
