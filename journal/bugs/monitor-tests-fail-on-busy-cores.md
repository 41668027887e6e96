# Tests of the monitor failed on busy cores

**Found by** a CI run that failed in the sixth shard of `monitor_test`, and kept no name of a case. The fixer of unsteady tests (a model) repeated that shard's cases.

**How it showed.** Five whole runs of the suite passed on four crowded cores. With over twenty regions on those cores, two cases of that shard failed for causes of their own. Whether either was the CI's failure cannot be known.

| test | cause | fix |
| --- | --- | --- |
| `BillCheck.*` billed more than had arrived | The test's sink had room for 0.75 s of packets, and its reader waited longer for a core. Stopping that thread for 1.5 s shows it | The sink has 64 times the room, as root. The same stop now passes |
| `Explain.ABurstUnderTheCap` found no cause of drops | Nothing was dropped. The sender's or the server's stalls are taken to have spread the burst out | It sends bursts until one loses a packet, and then judges once |

`TransportTest.ShedsWhatAStuckPeerCannotTake` built 64 large messages while the connection's patience ran. It now builds one, beforehand.

**Left as they are.** Under that load the status page's tests ran out of their 30 s, three tests of the cluster could not fill half of a cap, and `TransportTest.ALeaseMessageOvertakesABacklog` lost messages, which go stale after 250 ms. No cap was passed.
