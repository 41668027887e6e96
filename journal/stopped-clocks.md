# Clocks that stand still

A hypervisor stops a guest's clocks during a pause. At 39e22d0 such a server never saw its lease end, and the replicas renewed it after the owner
had given its slices away. `PausedMachine.LeaksNothingWhenItWakes` pauses one of two full servers for 1.5 s, on real processes:

| build | worst second of a strict cap | leases lost |
| --- | --- | --- |
| 3087b0f, before the change | 154% | 0 |
| 1fbb8e3, with one forwarding thread; with four | 100.75%; 100.80% | at least 1 |

## Who tells the server

These were weighed on paper, and only the last was built.

| option | why not, or why |
| --- | --- |
| The owner sends its proof | It needs an owner and a path to it, says nothing before L has passed, and does not help a server that was headless |
| A replica says "your lease is over" after L of silence | A replica that was only cut from the server would end a sound lease |
| The server adds the lost time to its clock | The lost time is known only from below, by up to a reminder's gap, and every thread reads the clock for itself |
| **Any replica says how long ago the last heartbeat came, and the server compares** | One replica is enough. Delay and replay only hide a stop, so there are no false alarms within the drift allowance |

The server then gives up everything, grace included, however short the stop was. Moving each instant back by the lost time would keep a lease through a
brief migration, but tokens and estimates of the peer's clock would each need the same care.

## Never renewing

A comparison of clocks misses a stop that is shorter than a round trip, and one that only replicas which have since restarted saw. So there is an exact rule too.
A replica says for how long it has counted the server without a silence of L, and its count extends only a lease that was renewed within that time.
Every majority holds a replica that gave part of the proof. With that rule taken out,
`ALeaseThatWasProvedOverIsNotRenewedByReplicasThatHaveForgottenTheProof` fails, and no other test of the lease rig does.

Its price: a server that regains one replica and loses another within the same heartbeat gap takes a new lease.

## Replicas

The first guess was that a replica's stopped clock is harmless, because it only understates silences. It is not. Replicas that wake after the servers
have gone headless hold vouches that seem to be in force. They now make the same comparison with the age of each echo.
The owner also joins reports of one silence, and a stop could have made the sum longer than any replica had measured. It is now cut to that.

## Short stops

The second checker then saw 101.48% after a stop of 140 ms. Its record shows stale tokens, not an admitted batch: the server first forwarded packets that had come during the stop, and the train
left 1.2 ms after those. The simulator had missed it, because its clocks stopped only if a reminder came. `ShortStops` stops one for 20 to 400 ms, between turns and within batches. It failed 10 of 12 seeds,
with up to 101.6%, and passed 300 of 300 after 2543ce4 and 10c5de7. There were four faults:

| fault | remedy |
| --- | --- |
| The owner booked a token at its end, at the latest. A stopped clock outlives that | The receipt's stamp dates the use. Without one, the token stays reserved until the server must have been reminded |
| Reminders began after 200 to 250 ms of silence, but the short lease is reused after 170 | They begin after 120 to 140 ms |
| A stop within a turn let the rest of that turn leave before any message was read | Reminders have their own socket on the control port, chosen by a kernel filter, and each send polls it first |
| Verdicts that waited for a worker outlived the revocation | They carry the count of revocations |

A receipt used to give its age when it was first sent, so a repeat dated it too late, and only the token's end bounded that. A stamp does not age, so lossy paths lose nothing by the change.

| the same seeds, before and after | `storms`, 800 | `loads`, 800 |
| --- | --- | --- |
| floors missed | 0; 0 | 1; 1 |
| under huge trains | 2; 2 | 9; 7 |

These were weighed on paper:

| option | why not |
| --- | --- |
| Reserve a token until its server is heard again | A dead server's would cost every later second, and a pool cannot be cut while a token is out |
| Bound what one wake may release to the cap's slack | One jumbo packet is 0.7% of the smallest cap, and many servers can wake together |
| A signal from the reminders' socket, which spoils the call as the deadline's timer does | It reaches only one thread, and a pause inside the call stays open anyway |
| Workers look at the one control socket | It is often not empty, and they would wait for the control thread |

## What is left

A server that wakes cut off, and [cannot know](bugs/cut-off-wake-leaks.md), keeps its slices for a lease and its grace. In the simulator's random schedules, a server's clock therefore stops only if a reminder
has reached its socket; scripted histories cover shorter stops and the cut-off bound.

A pause between the last look and the end of the system call sends that call's packets late. [Nothing leaves while a reminder is unread](bugs/paused-workers-leak.md).
All stops here were emulated: a real hypervisor may run the guest a moment before it hands over the packets that it has kept, and that was not measured.
