# A region outlives one network

## The problem

With the control network down for 30 s, every router was dark for 29 s. The target is that the loss of either of two networks
costs no lease and under 0.5% of that second. A full cap that needs a token for each packet loses all the time that the
owner is out of reach, less what its queues make up. So the change of network must take about 5 ms.

## The options

| option | verdict |
| --- | --- |
| Send everything on both | Not built. It doubles the owner's datagrams, which are its limit |
| Take the two in turn | Not built. Unequal delays reorder every stream, and a failure looks like 50% loss, which costs a server its slices |
| Send a copy when an answer is overdue | Not built. Answers are overdue when the owner is overloaded, and it would then get twice the work |
| Check both every 2 s | Measured below |
| And when a frame is repeated | Measured below |
| **And when a heartbeat, a roll call or an ask is not answered in time** | Chosen |

The simulator ran 12 servers with random arrivals and a round trip of 0.15 ms, and all nodes lost the first network. Each figure is what
passed in the next second, against a run with no fault.

| a race starts | leases lost | full cap on tokens | cap with room | full cap whose traffic moves |
| --- | --- | --- | --- | --- |
| Every 2 s | 12 | 39.5% | 98.9% | 14.4% |
| And at a repeat, or a datagram on the other network | 12 | 29.2% | 96.3% | 99.7% |
| And at an overdue answer | 0 | 100.0% | 100.0% | 99.9% |

At first a network lost a race only after twice the other's round trip, so that the first network is kept where it is a little slower.
With a round trip of 2 ms the cap on tokens then lost 0.60%. After an overdue answer the lead is now an eighth of a round trip, and it
loses 0.45%. At 5 ms it loses 1.2%, which misses the target: finding the fault and repairing the stream take over three round trips.

Nothing is sent again by the transport. The next frame shows the stream its gap, and a short lease outlasts one lost heartbeat.

On real processes, on two cores of a machine with a load of 90 whose host took a tenth of the time, no lease was lost in 12 faults.
The second of a fault passed 904 to 993 packets of a cap of 1,000, and calm seconds passed 886 to 993. That is too uneven to show
0.5%. `scripts/bench-networks` repeats it, and has had no run on a quiet machine.

## Choices

| question | chosen | why |
| --- | --- | --- |
| Each direction by itself, or both as one | As one | TCP needs both, and it takes four datagrams for a check instead of six |
| Where second addresses are kept | In files, and in the checks | The roster would need a level, a command and a format. A second address counts only together with the first that the roster has, so a replaced process gains nothing by it |
| When connections move | After two misses | A move drops what is queued, and one check may be lost by chance |
| Reminders | Always on both | They are for a server that is asleep, and cannot answer a check |
| Patience | From 1 ms, a quarter more for each alarm, and 0.4% less for each prompt answer | An uneven or overloaded peer then causes few races, and a long path none |
