# Fewer asks on full caps

## The problem

[Cheaper asks](cheap-asks.md) left the owner at 9 to 17 times the least time for an ask. So the next step counted the asks themselves, on 2,000 full caps of 1 to 5 Mbps and 16 servers.

| traffic | packets a second | asked for | can pass | the fewest asks possible |
| --- | --- | --- | --- | --- |
| 1,400 caps with one paced flow each, on one server | 336,000 | all | 280,000 | none: nobody else wants those caps |
| 600 caps with random packets on eight servers | 270,000 | nearly all | 120,000 | about 170,000 |

The last figure is an estimate. A server has a packet of such a cap every 18 ms, and a frame leaves every 0.6 ms. So "one ask for each cap and frame" is already one for each packet, and nothing is left to merge.
A slice of an eighth of 1 Mbps is worth 10.4 packets a second, of which the guard passes ten. And a pool with a short queue idles unless it is asked for about 1.4 times what it passes.

Thinning hardly worked for thin flows. A server asked regardless if it had not done so for 5 ms, which a thin flow seldom has.

All figures are from the simulator unless they say otherwise.

## A cap that one server carries is that server's

`SoleCarrier` knows whether a second server has had traffic in the last 3 s. If none has, the one server gets the whole cap as a slice, with the burst and the queue that the pool would have given it, and stops asking.
The first ask of another server takes the slice back at once, and waits for it. Otherwise a packet that comes once in a while would always be lost.

| 300 caps of 1 Mbps, random packets at 1.1 and 1.3 times the cap, 10 s | caps with a second under 90% | asks a second |
| --- | --- | --- |
| the pool | 2 | 30,076 |
| a slice that follows the demand until the cap is full | 19 | 1,652 |
| the same, and the doubt about being full goes by the server's own noise | 12 | 1,306 |
| the whole cap as soon as the default slices are gone | 2 | 499 |
| **the same, and kept through a pause** | 1 | 492 |

A thin flow keeps neither a part of the cap nor the pool beside it busy, so it must have all or nothing. Three kinds of flow are left out:

- Dense ones have slices anyway. Treating them alike made a pool that took over from one burst, and broke five tests of handing over.
- Huge trains need the long hold, which only an ask brings.
- A packet that pays another cap too would lose that cap's token while it queued at the slice. So **ceilings, and flows between two customers, still ask.**

## The queue of a small cap

A packet of over 0.3% of a second's cap counted as a train, and got a queue of up to 240 ms. Random packets need that: a second of 1 Mbps has 83 packets, give or take nine. Paced packets only fill it.

| design | paced, one server: p99 | random at 1 to 3 Mbps: emptiest second, one server and eight | real TCP, p99 |
| --- | --- | --- | --- |
| before | 238 ms | 94.8%, 96.0% | 150 to 240 ms in six cases of eight |
| Start short, and grow by four times what the share has idled (`755dd1b3`) | 68 ms | 87.6%, 88.8% | 3 to 156 ms |
| The same, counting only time with an empty queue | 39 ms | 86.4%, 90.6% | 8 to 237 ms |
| **By how much the bytes of one 200 ms differ from the next (`Evenness`)** | 36 ms | 88.8%, 96.0% | 5 to 209 ms |
| Always short | | | 5 to 58 ms, at 89 to 99.8% of the cap and up to 24% loss |

The one-server figures are from before the slice was all or nothing, which was the cause of the 88.8%. TCP was one or eight CUBIC flows on caps of 1, 3 and 10 Mbps, through six real servers, with 0 and 20 ms added, one run each.

Learning from idle time pays for each lesson with a bad second. **No statistic told TCP from random packets at 1 to 3 Mbps:** with a short queue it loses 10 to 20%, and its recoveries look random. That takes the protocol's number.
Several paced flows on eight servers still have a p99 of 80 ms, and any flow counts as random for its first second.

Two things kept their long queue, after new random schedules missed the floor without it. Regular trains on many servers need it for the hole that a fault leaves (87.7% in two storms of 120). And regular bunches need the length of their pauses, which `Evenness` also measures.

## Floods

The owner now remembers who has had its advice (`Listeners`), and tells them all once the load has fallen by a third. So a server needs to doubt the advice only once a second.

| 40 floods of 3 to 25 times caps of 1 to 10 Mbps, on 96 servers | asks a second | grants a second | shortfall |
| --- | --- | --- | --- |
| before | 88,600 | 4,300 | 0.79% |
| ask regardless every 100 ms | 35,200 | 5,200 | 0.96% |
| **every second** | 28,200 | 8,000 | 1.04% |
| the same, and small changes of advice wait for four asks for each server told | 28,200 | 6,300 | 1.07% |
| the same without credit for granted excess | 25,400 | 6,300 | 1.11% |
| the same, asking for 1.8 times the cap in place of 2.25 | 24,800 | 6,700 | 1.33% |

The last three rows all hold back small changes. That saved no asks and was taken out again, but the overload figures below still include it. The added shortfall is the flooded groups' own, and most of it comes in the 50 ms after a flood has ended.

## What overload still needs

Each mechanism was switched off with an owner whose code has a fixed price, several times the daemon's, on one thread for each allocator. The cells are a thin full bystander's emptiest second, in one run each.

| | one flood, 5 times as slow | the same, 8 times | 80 full ceilings, 6 times | 60 floods, 3 times |
| --- | --- | --- | --- | --- |
| before | 88% | 57% | 93% | 39% |
| pushed advice | 92% | 67% | 93% | 56% |
| that, without the backlog's peak | 52% | 18% | 41% | 29% |
| that, without its mean | 87% | 51% | 93% | 38% |
| a fixed bound of 4,096 asks, and nothing else | 90% | 25% | 18% | 20% |
| `AskWindow`, and a fixed frame gap | 92% | 4 to 62% | 6 to 8% | 83 to 85% |
| **`AskWindow`** | 94% | 81% | 91% | 83% |

With 60 floods and an owner six times as slow, no design kept any floor.

- **The brake is gone.** It began at 262,144 asks and tightened once the backlog had shown, by when the damage was done. `AskWindow` begins at 1,024, and adds what the owner has taken in the last milliseconds. It needs no estimate of the backlog.
  At peak, windows of 1,024, 4,096 and 262,144 gave the same shortfall (0.11%) and delay (8.2 to 8.4 ms).
- **The backlog gauge, the growing frame gap and thinning stay.** A slow owner is filled by frames, whatever is in them, and without the gauge it takes its own delay for its servers' silence.
  An earlier experiment found that all could go, but it made the owner's code free.

## Receipts

A receipt now says how many bytes of a run were not used, and the pool gets those back. Its gain was not measured by itself.

## The result

One run each, on new seeds. The owner's code took no simulated time, so these show the policy and not the capacity.

| | shortfall | emptiest second | asks a second |
| --- | --- | --- | --- |
| 2,000 full caps on 16 servers, before (another seed) | 0.36% | 96.2% | 600,000 |
| with sole carriers and short queues | 0.39% | 96.2% | 269,000 |
| with pushed advice too | 0.40% | 96.5% | 246,000 |
| 10,000 on 96 servers, for 4 s | 0.44% | 94.8% | |
| 1,000 floods of 3 to 25 times their caps, on 96 servers, for 2 s | 3.1% | 94.8% | |

Beside those floods a full bystander's emptiest second was 98.9%, and groups under their caps lost nothing.

## What was not built

With 24 shards on one thread, nearly each ask has a frame of its own, and about two fifths of the owner's time goes on frames: batches, their sizes, acknowledgements. The visits to an account are no longer most of it.

- **A dated token at arrival** saves one visit of three. But no token may outlast the short lease, so queues of 240 ms would need the waiting line as well, and `enforce` a second kind of token.
- **Receipts only for what was not used.** A token without a receipt must count until a stopped clock would have shown, which is 160 ms more, out of every second of a full cap. One mark for all tokens up to a number would be safe, but saves bytes and no visit.
- **"Do not ask before then" in a refusal.** A pool's queue turns over in 5 ms, and the same server's next packet comes after 18.

## Wrong guesses

- That the owner's accounts were the largest cost of an ask. The servers spent twice as much, and a tree of queues alone took 9% of the whole simulation. It is a hash table now.
- That a report could wait 8 ms for its acknowledgement. In a small window it holds up the asks behind it.

A full cap also stays with its pool while that owes over 55 ms. The slice would have to wait for that debt, which left `storms` 1431 a second of 89.9%.
