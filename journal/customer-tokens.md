# A token for one customer

## The problem

Any token that could read one customer could export them all. Tokens were a file on each allocator, `explain` named servers and
other customers, and all callers shared one rate limit.

## The design

- **A token's digest is part of its group.** It then needs no index, no cleaning up and no rule for a name that returns. The secret
  ends with the group's name, which is how it is found. A restore takes tokens from the live group and never from the backup,
  which may hold one that has since been revoked.
- **The check comes after the answer is made.** The replica's own state lets a call begin, and a linearizable read lets its answer
  leave. That one read covers revocation, a cut-off replica, a reader that was waiting, and a name that was reused during the call.
  A copy of the tokens on the HTTP threads would spare it, but needs a thread that keeps it fresh and a bound on its age, and
  would refuse a new token for that long. It was not built.
- **Refusal is the default.** `admin/customer_gate` has a table of six routes, and no handler runs for any other. The test walks the
  OpenAPI description, and fails for an operation that it has no line for.
- **Sentences are made without the names,** rather than cleaned afterwards: `explain` forgets its servers and other groups before
  it writes a summary. Lists of servers are then emptied wherever they stand, so the commands and the page need no second format.
  Errors from 429 up get a fixed text, as some name a server.
- **A repeat gets the same secret,** since it is derived from the caller's token and a salt that is kept with the call's result. Otherwise a lost answer would
  leave a token that nobody has.

## Turns

A rate limit alone does not do, as a call can take a millisecond or a second of the monitor's one thread. So a customer runs one call
at a time, and pays for its length. To the HTTP server they are strangers, whose connections give way and who use none of the
operator's rate.

One group's events are found by a hash in each entry. That search can pass 200,000 entries, so the readers that wait are now
served on their own thread, from a copy of the log, and no longer on the node's.

## What still shows

Versions, serials and cursors count the whole region's changes. Hiding them needs a key that the customer does not have, and cursors
that survive a change of token.

## Measured

Three allocators, two servers and the clients shared two cores of a crowded host. Medians of 30 calls, in ms, one run each:

| call, as the operator and as the customer | 30,000 groups | 1,200,000 |
| --- | --- | --- |
| The group | 1.9, 4.7 | 2.0, 4.5 |
| Its rates | 1.6, 4.6 | 1.7, 4.5 |
| Its events | 1.5, 4.4 | 1.5, 4.5 |
| `explain` | 9.1, 11.6 | 6.8, 10.1 |
| Its usage | 4.3, 6.9 | 30.8, 30.8 |

The 3 ms are the read. Usage was not profiled, but finds a group's serial by a scan of all names' hashes.

For 10 s, 64 connections of one customer asked for an hour's `explain`: 184 were answered and 8,182 refused. No call of the operator or of another
customer was refused. Their medians went from 23 and 27 ms to 71 and 100. The flood's client ran on the same two cores, and a flood with a false token
did as much harm, at 78 and 92 ms.
