# The rules by which a cap is shared

[The manual](../docs/developers/slices.md) has the outline and a worked example, and [the core](core.md) has the designs that lost. These are the finer rules, with their reasons.

## What keeps the cap

A share held for a time is an *area*, and traffic is paid for in area. No two holders ever own the same area, so the cap holds in every second if each keeps within its own.
Two small parts see to that, in integers. All the rest only proposes: `tidegate sim fuzz --random-planner` divides caps at random, and must still pass none.

**The meter** (`src/protocol/enforce`) alone can let a packet go. Each slice and each pool has one, and a slice's can lend its share to [the workers](../docs/developers/packet-path.md#workers).

| rule | meaning |
| --- | --- |
| guard | What was spent in the last second never passes what the share was worth over that second |
| debt | A burst borrows from the share's future, and never from beyond the time that the share is sure to be held |
| send deadline | A batch that has not left when its share or token runs out is dropped, not sent late |

**The ledger** (`src/protocol/ledger`) alone can make a grant.

- It charges each server the most that it could be using. A cut frees nothing until the server confirms it, or its lease is proved over.
- Charges stay within 100.2% of the cap. The rest of the promised 1% is slack for the way to the next hop.
- A share that has lain idle is handed on with its past, so its receiver starts with savings.
- Slices are fractions, so a change of cap moves none.
- A new owner hands out nothing until every server has said what it holds, or its short lease is over. It [withholds](early-opening.md) what the silent may still use. Slices stay in use meanwhile; pools wait.

## Who gets a slice

Half of every cap is spread over the roster as **default slices**, and the pool has the other half. A group that stays within its default slices costs no message, and no memory on the owner.
A cap that needs more recalls them, and they return once it has been quiet for a while.

A server reports a cap's demand, drops included, when that has changed by more than noise. The owner then plans that cap alone, and sends only the slices that change.

| a server's traffic | on a cap with room | on a full cap |
| --- | --- | --- |
| *Dense*: hundreds of arrivals a second or more. A train is one arrival | A slice of its demand and some headroom | A slice of its fair part |
| *Thin*: fewer | A slice [in advance](pay-in-advance.md) while there is room for that; otherwise the pool | The pool, since a thin slice would idle between packets |
| Of a server too far from the owner for tokens | A slice | A slice of what the others cannot fill, or of a small part that all such servers share |
| Of a server that was lately silent, or loses many frames | The pool | What the others leave of the pool |

The pool matters most for small caps on many servers, and for the first moments after a move. Within a server, all [workers](../docs/developers/packet-path.md#workers) draw on the one slice.

An owner carries on through a change of roster, with the default slice that it began with. A roster that grows by over 30% takes a new owner.

## Tokens

A packet that does not fit its slice is held while the server asks the pool. The pool is a holder like any server, runs on the owner, and polices all who ask as one.
A token pays only for the packets that its ask named, and runs out soon after a round trip. The server sends a receipt, so one that was not used costs nothing.

While there is no owner, slices go on and no token is given. Held packets wait for the next owner, within their limit.

## Queues

| traffic | waits |
| --- | --- |
| At a slice | a few milliseconds, which TCP needs. The densest flows do not wait at all |
| Smooth traffic at a pool | a round trip to the owner, and little more |
| Trains that are large for their cap, while it is full | long enough to spread them, since a burst would leave a hole one second later |
| On a cap with room, whose share has yet to arrive; on a thin share with no pool | until it can be paid for |

No packet is held for over 300 ms, or 1 s under [huge trains](../docs/promises.md#huge-trains). Each flow stays in order. The held packets of an address that changes group are dropped.
A server's memory for held packets is bounded, and when it runs short, the cap that holds the most loses its newest.

## Packets with several caps

A packet pays up to four caps: its source's ceiling and group for egress, and its destination's for ingress. It pays all of them or none, each by a slice or a token, and one
token can pay several pools. Each cap counts the packet as demand only as far as the others are likely to pass it.

## A busy owner

Each server has one ordered, reliable stream with the owner, over UDP, which another replica can relay. Servers batch their news so that the owner gets about as many frames whatever the region's size.

When round trips grow, servers send fewer frames and ask for fewer excess packets, and a later report replaces an earlier one. The owner reads leases and elections before slice messages, so its own
delay does not make servers look dead.

## Unsteady demand, overload and several caps, as of 0.3.0

A share lies idle while it changes hands. So on a cap that is over half used, a share that is in use moves only as fast as costs 1.5% of the cap: at once on a short path, and over some seconds on one of 40 ms. An idle share always moves at once.
So does any from 200 to 650 ms after a cap has turned full, or after its servers' round trip has doubled, since the floor is not owed yet.

A slice pays for its move only if its flow stays for 40 round trips. Once half of a full cap's demand has moved on sooner, new flows use the pool for that long, unless they have over 100,000 full packets a second.

Steady traffic keeps its slices against demand that may not last. Such demand gets what the steady traffic cannot fill, and at least 3% of the cap.

| demand | counts as unsteady |
| --- | --- |
| A pulse: on one server it grows fourfold, to over half of a cap that is full already | for its first 30 ms. If it ends within 150 ms, so does all of that server's demand for the next 1.2 s |
| A rise of a quarter in a flow that is 40 ms old, if it has more of a full cap's traffic than its slice, if any, can take, or pays two full groups | for 40 ms, in which the server does not report it. If a doubling ends within 250 ms, the server goes back to the estimate from before it |
| Asks that leap by half of a cap which the slices could fill. A huge train does that, and so gets little beside such traffic | until they have lasted for 30 ms |
| On a server that flaps, of a full cap: it has twice been silent for 60 ms within 3 s, or more often for less. A lost frame, or a path that has grown longer, is no such silence. The owner checks every 60 ms on a server with over a tenth of a full cap | until it has answered for 3 s |

Each server bounds the asks and reports that it has on their way. The bound halves for every 4 ms by which an ask takes longer than a heartbeat, so the excess waits on the servers and the owner's backlog stays near 20 ms.

| who | what happens |
| --- | --- |
| A group that asks little | It goes first. Groups take turns, and a group's ceilings share its turn |
| A group that does not get through its asks | Each ask covers more packets, up to 0.25% of a second's cap. Packets that wait 80 ms for their turn are dropped, so this group may miss its floor |
| The owner | It measures its own backlog, and does not take that for a server's silence or distance. It plans less often, and changes its advice less often |

A server's control thread can fall behind its workers too. A group with over an eighth of a worker's held packets, its ceilings' included, then gets no place behind 16,384 unread ones, or behind 2,048 once that has lasted for 100 ms.
If the queue still grows past 4,096, the groups that hold the most are cut back alike until it shrinks. The last tickets go to groups that have few, and the wait for the control thread counts as part of a hold.

For a flow between two full groups, its server reports how much the other cap lets through. Its slice is cut to that, as far as the cap's other traffic can use the rest. At a pool that it leaves idle, it counts for less.

A packet that pays several full caps waits no longer at any pool than the shortest of their queues allows, so trains in a group do not hold up a ceiling inside it.
One that has waited four round trips and 2 ms for a token gives its time at slices to others, and is charged there only if it leaves.
A slice that needs over 2 ms for the packet, or for its usual train, keeps it booked if its own cap has room and another is full, and does not pace it once it has its token.
