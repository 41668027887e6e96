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

## What is left

A server that wakes cut off keeps its slices for a lease and its grace. In the simulator's random schedules, a server's clock therefore stops only if a reminder
has reached its socket; scripted histories cover short stops and the cut-off bound. With several forwarding threads, the control thread races them after a
wake, so a server's unspent credit can leave first.
