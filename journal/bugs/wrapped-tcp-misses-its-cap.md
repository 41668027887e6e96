# TCP into another member's tunnel did not fill the cap

**Found by** the fixer of [tunnel-between-members-pays-twice](tunnel-between-members-pays-twice.md) (a model).

**How it showed.** From a cap of 30 Mbps to one of 20, transfers of 6 MB got 53 to 85% of the latter.

**Cause.** The packets wait below the tunnel, where the daemon took them for UDP. So they lacked TCP's longer queue.

**Fix.** The Tab tells what the tunnel has wrapped. With four such routers on three cores, 12 transfers of 14 then got 97 to 99%. Two with BBR got 79 and 84%, which was not traced. The old program got 53 to 90% beside them.

**Test.** `Tunnels.test_tcp_between_members_fills_the_cap_behind_it`. Its first form, with BBR and 90%, passed without the fix too.

**Cost.** None in memory. All wrapped connections between two addresses count as one flow.
