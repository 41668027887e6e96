# Using the short lease

A strict cap that four servers held stayed with them for a whole lease after they died: 393 ms in the simulator, against a target of 200 ms. The lease layer
already had a [short lease](owner.md#the-short-lease). The question was how the slices should follow it.

## Options

| option | why not |
| --- | --- |
| A lapse ends the session | The server would greet again with all its holdings, and lose the tokens in flight. That is two round trips, on a host that is already short of time |
| Each grant names a short lease | The owner must restate every large slice after each lapse, and the server must keep a name for each cap |
| **The server names each short lease, and the owner sends the name back** | The stream is ordered, so the name follows every cut that a proof allowed. One field, and one more step on the ladder |

Only the last was built.

## What needed care

| case | rule |
| --- | --- |
| An owner hands on the excess and dies before its cut arrives. The next owner would confirm the old slice | A server that greets during a lapse first gives the excess up |
| A cut is on its way when the proof comes. Its confirmation would be taken for that of a later, deeper cut | The ledger keeps that cut open by one unit |
| The planner would give the excess back to the dead server, on its last report | A server with a lapsed lease gets no new slice. It still gets tokens |

A wrong guess: the rule that a raise waits for an old debt was left to apply below the top step, which now ends as little as 70 ms ahead. A default slice
can owe 250 ms, so a cap's start took 184 ms instead of 96. The owner's books already carry that debt, and the rule is needed only without a lease or vouches.

## Figures

`sim run` on 96 servers, with `lab generate --seed 41 --groups 300 --rate 50Mbps --seconds 10 --case CASE`. One run each:

| recovery | before | after |
| --- | --- | --- |
| `move-dead` | 393 ms | 174 ms |
| `move-killed` | 383 ms | 174 ms |
| `move-dead-loose` | 13 ms | 12 ms |
| `move-stopped` | 3 ms | 2 ms |
| `gather-dead`, where the pool holds the cap | 24 ms | 26 ms |

On real processes, the second of the deaths in `move-dead` lost 28% before, and 8% and 11% after. The host was busy with other work, so only one run gave a
clean recovery time: 137 ms.

The price is paid where timers and messages are very late, so that short leases lapse. The mover's shortfall in `move-stopped`:

| `--timer-ms` and `--jitter-ms` | before | after |
| --- | --- | --- |
| 10 | 2.2% | 2.2% |
| 40 | 8.6% | 9.4% |
| 80 | 17.2% | 21.3% |

Random schedules from seed 700000, 1,500 of each family. No upper bound failed:

| misses of the floor, and of that for huge trains | before | after |
| --- | --- | --- |
| `storms` | 4, 9 | 6, 9 |
| `loads` | 8, 21 | 7, 21 |
| `storms`, 2,500 more from 800000 | 5, 14 | 4, 16 |
