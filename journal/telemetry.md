# Telemetry: where the data lives, and how billing stays exact

`explain` needs one-second detail for each cap and server for an hour or more. Billing needs five-minute sums that no
fault can inflate. Both had to fit in about 0.25 MB/s of control traffic and stay off the nodes' event loops. Current
figures and their methods are in `docs/explain.md` and `docs/usage.md`. Only the chosen designs were built; the others
were ruled out by arithmetic.

## Detail stays on the servers

| option | cost in a region of 96 servers at peak |
| --- | --- |
| push every second to all three replicas | 620 kB/s: 96 × 3 × the 2.16 kB/s that a server was measured to store |
| push to the leader alone | 207 kB/s, and the history is lost or split at each change of leader |
| **keep it on each server's disk, and gather on demand** | nothing until somebody asks; then 13 ms for a minute of a group on all 96 servers |

The choice was made on a guess of 1,500 active caps a server each second. The lab's peak workload has about 400, so
pushing to the leader would just have fitted. Unscaled, though, most of the 60,000 caps can be active on every server,
which is over a hundred times as much, and only keeping it in place survives that. The price is that a dead server's
history is away until it returns, so `explain` names it. Lines are stored in compressed pages of 128, so that one group's
second costs 14 µs to read however many groups there are.

## A statement is named by its time

Cumulative counters for each process would have to be kept on the replicas for each server and cap, up to 5.8 million of
them. Numbered deltas break when a server returns on an old disk and uses a number again. A server's seconds never
overlap, so the span `[from, until)` is itself the identity of a statement, and the spans that an interval lacks are
exactly its gaps. Each replica pulls for itself, which takes the leader and the Raft log out of billing altogether.

Books hold sums, not statements, so two books cannot be merged. One takes over the other's interval only if that covers
strictly more. If each holds something that the other lacks, from servers that are both gone for good, they stay
different, and each marks its own gap.

## The region keeps its own clock

Asking servers by age ("the second 300 s ago") needs no shared clock, but their seconds would not line up, and a strict
group that moves would seem to pass its cap. Wall clocks line up, but a step bills an interval twice. The region's clock
is monotonic time plus an offset that starting nodes take from running ones. Creeping at 1% would mend an hour's error
in four days but bend intervals by as much; 0.2% was chosen.

## What the tests on real processes found

The protocol's unit tests passed at once. These faults were all in how it met the rest of the system.

- **A stranded share was called a lagging slice in 6 runs of 12.** The owner notices a stranding only when it
  rebalances, and the drops often fell in the neighbouring second. A sighting now stands for a lease's length either
  side: 20 runs of 20.
- **A paused server's socket drops belonged to no group.** It reads its backlog after the second in which the drops are
  counted. They are now shared out by the traffic of the whole run of overflowing seconds and the two after. One was too few: a
  server that woke in the last 20 ms of a second still held its backlog when the next was sampled.
- **A restarted replica reported a third of the usage.** It had heard from no server yet, so it waited for none.
- **"A change not applied" did not fire for a server that could not hear.** The first rule counted only servers that the
  replica heard well, and one that falls behind soon stops being such a server. It now counts every active server.
- **A month in which every interval lacked all 96 servers made a 26 MB answer,** and took the allocator to 558 MB. An
  interval now lists eight gaps and counts the rest.

## Whose fault a drop is

The sum over a second alone cannot say: traffic that starts at three times the cap in mid-second leaves half of that
second's cap unused, through nobody's fault. The servers' labels alone cannot either: a server that knows a group to be
over its cap blames everything on that, even while the group gets 70% of it. So the labels decide, the cap's room in that
second bounds the provider's part, and a shortfall in the middle of a sustained overload is the provider's whatever the
labels say. A sender that is over its cap every second but silent for part of each is therefore counted against the
provider too.

## A restart within one second

A server that crashed and came back before its second ended went on with that second, so its statements covered it and the
first process's bytes were lost unmarked. A process that crashed before its first sample left no trace at all, and after a
planned stop its time was filled in as empty. Skipping the second would have moved the new process's bytes into the next and
invented a peak. So the second gets a statement of its own that is billed but covers nothing, and a mark on disk says that a
process is running from the moment that it opens the file.

## Names that expire

The first version pruned a name 100 days after its group's deletion, and copied names with their time of deletion. In its
test no name ever went: replicas prune at different moments, and each copied the expired name back from one that had not yet.
A book now refuses a name that has expired.

## Which group an address was in

The replicated record of changes has only summaries, and lists no members for a large import. The servers' samples miss quiet
addresses. So each replica logs the members that left and joined each group as it applies changes. One that was down has a
hole in its log, and one that was cut off has late times, so all are asked: the answer is that of a replica without a hole that
had seen the highest version by then. If every replica was down between then and the move, the best guess is used.

## How `explain` adds up drops

A server labels each drop by what it knows at the time. `explain` then adds up all servers for each second, and counts
as **dropped below the cap** only as much as the cap had room for in that second. The rest is `over_cap`.
In the middle of three or more seconds that were each offered more than the cap, a shortfall of over 3% counts as
`slice_lag` whatever the servers said. Servers end their seconds a few milliseconds apart, so a peak can read about 1%
high or low.

The kernel does not say whose packets a full socket lost, so those bytes are an estimate: the group is taken to have
lost the same share as the whole server. A packet between two groups counts only against the cap that refused it.

## Missing data

The answer has `"complete": false` and names each node whose part is lacking. The totals leave that part out, and
`each_second_lacking` says in which seconds.

| reason | meaning |
| --- | --- |
| `no_answer` | the node is down or cut off. A server's history is back when it is. A replica may be the one that knew of a stranded share |
| `not_recorded` | the server was not running for all of that many seconds, or has lost its disk |
| `removed` | the server has left the roster |
| `averaged` | the server stalled, so its traffic is spread evenly over the stall |

## Where the data lives

Each server writes one line a second for each cap with traffic, and its talkers, to `telemetry.db` in its data directory, and keeps
6 hours or 2 GiB of them. Nothing is sent until somebody asks. The replica that takes the call asks every node, waits
at most 700 ms plus 30 ms for each minute asked about, and does not wait for those that it knows to be silent. It takes
32 such calls at a time, and answers 429 beyond that.

## Statements and books

A server sums its seconds into **statements**: all that it forwarded between two seconds of one interval. It closes
one every 10 s if it carries few groups, and less often if it carries many, at the latest when the interval ends. Every
replica asks every server for its new statements and adds them to its own **book**, in the same transaction that
records which seconds of that server the interval now covers. A statement for seconds that are already covered changes
nothing, so no retry, restart or old disk can count a byte twice. Replicas compare books every 30 s, and take over an
interval from a peer whose copy covers strictly more. `monitor_test` checks the books against the next hop, to the byte.

## When a second is whole

A second is whole if every server that could have forwarded in it has accounted for it. So a book needs to know the roster of that second, and has two proofs of it.

- **Its replica followed the roster.** The monitor tells the book ten times a second that the replica hears its leader and a majority, and is not behind them. The book stores how far it has followed, which is never past its newest statement.
- **A server held a lease,** and its statement names the roster.

Time after the stored mark needs the second proof while the replica is not following, and for good after `--trust-disk` or a change of roster that no book saw. A server that some statement names, and of which the book has no account, is a gap at any time.

Asking for the second proof in every second was weighed and not built. Each outage of the majority would stay a gap for good, and so would the time between a server's addition and its first start, although both bills are exact.
Books used to count the steps of the roster's version instead, one for each server that came or went. A change of limits broke that count, and so does a version that leaps.

## The region's clock

Intervals follow a clock that the region keeps for itself. A starting node takes it from the running ones, and from
then on counts monotonic time. Only a region that starts cold reads its wall clocks: it takes their median, but never a
time before the last one on record. The region's clock then creeps towards the median of the allocators' wall clocks by
at most 0.2%, which is three minutes a day. Set the allocators' clocks before you create a region.
