# Usage from another region

## The problem

A server that starts among allocators with another id is in one of two situations, and sees the same in both. It has moved, and its records would be billed to strangers. Or its region was created anew, and its records are the only copy of two days.
0.3.0 [guessed from addresses](bugs/moved-server-bills-stranger.md), in four attempts, and each wrong guess billed a stranger or deleted usage. Only the operator knows which it is.

## The design

The server's log carries a region's id, and each question for statements names the asker's region. Statements go only to a replica that names the log's id. In another region the server moves them to a table without expiry, and reports a summary with every answer.

Adoption moves them back in one synced transaction, and changes a number in that summary. A book that sees a new number rewinds the server's account and reads all its statements again. The coverage of each interval already refuses a second that it has, so a repeat or a crash at any point adds nothing twice.

These options were weighed by reading, and not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What is billed before the decision | New traffic, with the old time as a gap | Nothing from that server. It needs no rewind, but a forgotten decision would let new usage expire |
| Where the decision is stored | On each server, in the transaction that moves the records | In the replicated log. That reaches servers that are down, but it would also adopt or delete records that turn up later, which the operator never saw |
| How books take old statements | A rewind, so that the usual code marks gaps | A second stream with its own cursor, which would repeat that code |
| An id for regions of 0.2.0, which share one | Each book draws one, and the books collect each other's. A server takes one that a majority names | A replicated command, which changes the snapshot's format for the sake of billing alone |
| Logs of earlier releases | The witness record's id, or else a book that stands exactly at the end of one of the statements | Setting all aside, which would make every upgrade need an adoption |

## Limits

A log of an earlier release from a region of 0.2.0 has nothing that names its region, so [a book's last interval must agree with it](bugs/moved-server-bills-stranger.md#a-log-without-an-id-was-taken-for-its-namesakes). A namesake in another such region can agree as well, so the book must also have all of the log's bytes already.
A region that is [cloned from images](bugs/clone-shares-its-id.md) of another's allocators has the same id.

Seconds for `explain` are hidden while the statements are aside, and expire after their usual six hours.

## Tests

`MovedServerTest` runs each move between regions with and without ids of their own. `StayingServerTest` and `RegionCreatedAnewTest` cover recoveries, and `NewPlace.ARestoredRegion*` the command on real processes.
They replace the tests of the address rules. Where an old test expected a region that was created anew to get the records by itself, its successor adopts them first, and expects the same exact bytes.
