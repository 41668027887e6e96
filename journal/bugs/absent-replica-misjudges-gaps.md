# A replica that had been away misjudged gaps

A review played random faults while servers and replicas came and went, and checked every replica's bill all along. 198 of 600 seeds failed.

| how it showed | cause | fix |
| --- | --- | --- |
| A replica that missed a drain showed the server as a gap up to its own return, for good. The others showed none | Replicas told each other only of removals without a stop | They exchange each server's beginning, last statement and removal (`telemetry/billing/server_account`) |
| A server stopped, started again out of a replica's reach, and forwarded. The rest of that interval was too low, with no gap | A stop covered the rest of its interval | It does so only for a server that has left the roster |
| A server joined while a replica was away, and was then out of reach. That replica billed 0 for it, with no gap | The account began when the replica first saw the server | The same exchange |
| That replica took the server's empty disk for a new server, and so erased the others' gap too | It marked the earlier seconds as idle, and idle seconds spread | The time before a server's beginning is left out when a report is made, and is not stored |

**Tests.** `AbsenceTest.*` and `FleetChangesTest.*` in `telemetry_test`. Of 4,500 seeds of the latter one fails, by [books-cannot-be-merged](books-cannot-be-merged.md).

**Cost.** A server that is stopped shows as a gap from its stop, where it did so only from the next interval. The gap still closes when it is back or removed. Each inventory lists every server, in about 20 bytes.

**Tried.** An adopted interval first set a beginning to its own start. The exchange spread that, as a false gap in 2 seeds, so it now gives the second (`AdoptionTest.*`).

**Review.** Two cases were left, in which a bill was too low with no gap. They are [unheard-run-leaves-no-gap](unheard-run-leaves-no-gap.md) and [missed-server-leaves-no-gap](missed-server-leaves-no-gap.md).
