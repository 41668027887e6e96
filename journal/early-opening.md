# Opening the pools without the silent servers

At 077c455 a new owner handed out nothing until each server had greeted it, or its lease and grace were over. When a zone took the owner and a third of the
servers with it, every thin flow in the region stood still for 730 ms, and 70% of that second was lost.

The owner cannot tell that zone from one that is only cut off, in which the old owner still lends and the servers still flood. So the question is how much such a zone can be using, and when.

In a region that names zones, [outlines](outlines.md) narrow these bounds for each cap.

## The rule

Call a server *awaited* until it has greeted the new owner. Let E be the largest even share that it can have, and D the longest debt that an earlier owner's pool can have.

| time | an awaited server may use, of each cap | the new owner |
| --- | --- | --- |
| until its short lease ends, and D after that | anything | stays closed |
| until its lease ends | E, and half of E in old debts | withholds 1.5 E |
| until its grace ends | E | withholds E |
| later | the alone rate | charges that, as for any server that is gone |

`session/opening.h` keeps these times. `ledger/withheld.h` keeps the sum, which all ledgers read, so a cap that wakes later is charged too.

## Why it is safe

A share held for a time is [area](area-and-ledger.md). The cap holds if no area pays twice. So each case below shows that the old side's area lies before the opening, or within what is withheld.

**Slices.** The part above the even share is spent and paid for within the short lease. Only the owner of the server's session can confirm another short lease. The proof of the first one's end
comes from a majority that has promised the new ballot. A later short lease needs an answer from one of them, which brings that ballot and ends the old session. So the server stays at or below E until it greets.

**The use of tokens.** Tokens used to be good for as long as the lease. Now a server cuts each token's life to its short lease, so the same proof shows that it has used its last old token.
A renewal of that short lease [prolongs the tokens](bugs/token-ends-with-an-old-short-lease.md) that have not run out, as if they had come after it.
This rests on the server's clock alone. It does not matter for how long the old owner runs on, whether its mandate has ended, or whether its clock stood still.

**The debt of tokens.** A pool lends ahead, and has paid for a token at most its *debt* after the token's use. That could be 400 ms, though it is usually a few tens. So the owner now limits it, and the limit is agreed as a ballot is:

1. Each roll call declares a limit. A replica remembers the newest, and 400 ms if it has heard none since its start.
2. A pool's debt stays within what a majority has confirmed. One that needs more waits for a roll call, which is sent at once.
3. A limit that is not needed falls after 0.8 to 1.6 s. The declaration follows 0.8 s later, when the last token under the old limit has been paid for.
4. A new owner takes D as the highest that a majority remembers. That majority shares a replica with the one in step 2.
5. It declares at least D itself for 1.6 s, in case it dies too. Sessions with earlier owners end within 400 ms of its start, and their debts 400 ms later.

A server that greets before the opening names its tokens' debts itself, as before.

**Debts of slices that were cut.** This case was not expected. A slice of at most E may be in debt until the grace ends. The old owner could cut it, and grant another E from elsewhere, since its own books carried the debt.
So a silent server could owe several even shares. Now a raise waits if it would leave the server holding and owing over 1.5 E after its short lease. A limit of E would withhold less, but every cap that gets busy would then wait for
its default slices' debts, which [doubled the time of a start](short-lease.md#what-needed-care). An older rule already keeps it to E after the lease.

**Savings.** A share is handed on with its unused past. That past never begins before the opening, nor, for a part that was withheld, before that part came free.

**Older rosters.** A server that has not heard of newcomers has a larger even share. No lease rests on a roster that lacks an active server, so E is the cap over the number of active servers.

**A late greeting.** The owner charges what the server lists, and stops withholding from that moment on.

| the server greets late with | what the owner does |
| --- | --- |
| its default slices | A ledger that does not list it has charged that all along. One that lists it goes on charging it until a cut is confirmed |
| nothing, under a new lease | A cap without room for all default slices has listed every awaited server at the opening. So the server is granted nothing of that cap |
| its own slices | It may have written the greeting before its short lease ended. So each slice is cut to the even share, and that reaches the server before its next short lease is confirmed |
| debts of slices | They are charged until they are paid |
| debts of tokens | They were paid before the opening |

**Caps without a ledger.** A welcome gives a server the default slice of every such cap. So the owner opens only when all default slices fit beside what is withheld. With over half of the servers silent, that is once enough leases have ended.

**Stopped clocks.** Reminders reach a server before its short lease can be proved over, and that proof has every peer pass one on. Both come before the opening. A token that is used after a shorter stop is still used before
the short lease ends on the replicas' clocks, and D counts from that end. A server that wakes out of everybody's reach [cannot know](../docs/promises.md#where-a-strict-cap-is-exceeded), as under an owner that never changed.
A replica's stopped clock only understates silences, and what it remembers of D does not depend on time.

**Loose mode.** An overdraft is lent as tokens, from the same meter, so the two rules for tokens cover it. A new owner still begins none for 2.4 s.

**Shards.** Each shard's owner has its own sessions, and so its own opening. Those under one ballot share D. [A replica remembers it for each shard](shard-ballots.md#the-debt-of-tokens).

## Options that were not built

The estimates are for a full cap, with a third of the servers silent.

| option | why not |
| --- | --- |
| Keep the debt's limit at 400 ms | The pools would open after 570 ms, and lose about 63% |
| Have debts paid within the owner's mandate | They would open after 300 ms at best. An old owner whose clock stood still would lend beyond it |
| Have a server refuse a token whose debt outlasts its short lease | Only 70 ms of that may be left, and a small pool needs up to 250 ms for one packet. The packet would be lost, where an owner can just let it wait |
| Charge the debt as a share, instead of waiting | A full cap loses the same area either way |
| Tell the replicas which servers hold which caps | Only this would spare the withheld part. But each raise would wait for a majority, and the replicas would carry the ledgers |

## What each change gained

`sim run`, one seed. Twenty caps of 20 Mbps have thin random traffic, ten at half the cap and ten at 1.5 times. The owner and a third of the servers die together, and those servers carry nothing.

| shortfall of that second | 96 servers | 1,000 servers |
| --- | --- | --- |
| 077c455 | 69.3% | 73.0% |
| The owner is told only the new proofs of silence (4d35b307) | 69.3% | 73.1% |
| It opens after the short leases, with D fixed at 400 ms | 52.9% | 56.2% |
| D is declared | 31.3% | 33.6% |
| **The planner is not told what is withheld** | **29.2%** | **31.2%** |

On 96 servers the pools open 197 ms after the failure. With four shards, the fourth row was 31.4%.

The third and fourth rows include a wrong guess. Where the survivors hold a whole cap in slices, more is withheld than is left, so whatever is cut goes to nobody. The planner was therefore given a smaller capacity, and its cuts were held back.
That took two dense caps on 12 servers only from 0.5% to 0.1%, and cost the thin ones two points. It was deleted. At 077c455, whose owner stayed closed, the dense caps lost 0.0%.

Two walks went as well. Each reply to a roll call made the owner walk all proofs of silence, and each greeting made it walk the roster. In single runs on a busy machine, what that saves in CPU could not be told from noise.

**The target of 15% is missed.** A full cap loses 20 points while the pools are closed, and about as many to what is withheld. A live zone could really be using both. What is left to gain is in which caps pay: with shards on all
allocators, only those of the dead one would.

Of 40 new schedules in each family, one missed the floor for huge trains, at 89.3% (`storms` 8340018): 9,000-byte packets between two full caps of 10 Mbps, with no change of owner. It passes with D fixed at 400 ms, which
also redraws it, so the declared limit is not ruled out as its cause. In 60 storms with the random planner, no second held over 100.2%.

## The headroom of the declared limit

All figures above are with a limit of 1.5 times the longest debt that a pool had needed. Pools on long paths then waited for raises. This is the part of its cap that demand got which hops between servers, over a round trip of 48 ms (`EvenLongPaths.CarryDemandThatHops`):

| limit | mean of 96 seeds | seeds under 90% | the lost zone, on 96 and 1,000 servers |
| --- | --- | --- | --- |
| fixed at 400 ms | 91.29% | 12 | 52.9%, 56.2% |
| 1.5 times the need | 90.96% | 21 | 29.2%, 31.2% |
| the same, with two of a server's round trips counted as needed | 90.94% | 23 | not run |
| **1.5 times, and 400 ms after any refusal** | 91.26% | 16 | **29.3%, 32.8%** |
| three times, with the round trips | 91.33% | 16 | 52.7%, 36.0% |

The row in bold is in force where a roll call takes over 10 ms, and the second row [elsewhere](shard-ballots.md#what-each-step-gained). Its lost zones were run later than the others, with [pacing](bugs/dip-after-a-move.md). The second row failed that test on its own seed, and the last failed `FloorBesideBriefPulses`.

The last row's 52.7% was not traced. Probably one long debt of the seconds before set the limit for all caps. **So a region in which any cap has large trains may see the first row's figures.** That was not measured, and a limit for each cap would avoid it.
