# Tokens that were wasted

> **Superseded** by [the core](core.md). This page describes the design of release 0.1.0. The "desk" was the part of the owner that handed out tokens; [pools](../docs/developers/slices.md#tokens) do that now.

## The problem

Caps with no fault had seconds of 72 to 92%, and nearly full caps lost packets. We had put such seconds down to chance. Tracing each one, by counting what the desk booked against what left the
servers, found a fault nearly every time. Figures are from the simulator.

| fault | how it showed | remedy | result | commit |
| --- | --- | --- | --- | --- |
| Slices' overflow queued at the desk with everyone else | A cap at 93% load dropped 5% for seconds, all on servers without slices | Overflow gives way | groups at 45-100% load: shortfall 0.033% to 0.010% | a298a06 |
| Slices of 3 to 10 packets a second were given whenever their margins fitted | The cap swung between slices for all and for none | Thinner slices need more room | 0.017% to about 0.005% | a298a06 |
| A server kept a short wait after its overdraft ended | 62% of a cap, for as long as the flow lasted | Without a share, the desk decides | | a298a06 |
| A first desk compared its own packets and joint ones against different turns, 2 ms apart | Under overload every packet is at the margin, so joint ones got almost nothing, and the second cap's share idled | One turn for both, and the second desk counts what really comes | Twelve runs of caps that are full both ways: 8 broke the floor, then none | a298a06 |
| Tokens pay for a server's oldest bytes | After one miss, mixed sizes stayed out of step, and 6% of tokens expired | Each ask's tokens pass over the asks before | that cap: 92.3% to over 98.6% | 4a31899 |
| A token could be used for 4 ms, and the round trip does not see timers | With timers up to 6 ms late, the emptiest second was 82% | A server adds its lateness to the round trip, aiming to miss one turn in 500 | shortfall 1.14% to 0.18%, emptiest second 94% | 27036bf |
| Old unused tokens made a server ask again for a new train | Trains were booked twice, which left unused tokens for the next | Ask again only for packets older than the tokens | | 80fef11 |

## Tried and not kept

| idea | result |
| --- | --- |
| Let the thin level fall after 300 ms, not 1 s | p99 recovery 708 against 1,088 ms, but twice the shortfall |
| Catch up after a pause at 1.1 or 1.2 times the cap | A model gave a quarter fewer misses for the largest trains. But the guard turns each lead into a hole, and smaller trains then missed. 1.03 is shipped, for trains over a tenth of the cap |
| Take a server's word for the size of its trains | It counts a first large arrival only in part, in case of a stall, so rare trains looked like single packets |
| Refuse far servers after a quarter of the wait | The desk idled when only they had packets. They are now refused only while near ones have a backlog |
| Ask beyond the ration after 25 / **35** / 45 ms | 19,600 / 17,700 / 17,100 requests a second, for 0.019 / 0.021 / 0.025% shortfall |

## A cap that is no longer full

A server without a slice hears of a cap's fairness only in answer to an ask. After a flood ended it kept the old figure, and so dropped most of its next train without asking, however much later that came.
It showed as a lost iperf3 handshake on an idle cap. In the simulator, 10 Mbps on eight servers was flooded for 3 s, left for 5 s, and then offered 200 kbps in trains of ten: 30% of those were lost, against none without the flood.

A server now forgets the figure after a second without a packet, and the same run loses none. Telling every server would need the owner to remember who has asked. A train that comes within that second can still lose packets.
On 400 `storms`, 400 `loads` and 1,000 `ceilings` schedules, the same seeds missed a floor before and after, less one.
