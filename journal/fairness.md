# Fairness between many addresses

**Not in the tree.** The code is in `784460eb` and `c9839db5`. Before it can ship, five of its seven test cases must come within 20% of equal, the kernel's program needs the table of addresses, and its cost must be measured.
It also adds about seven tuned numbers. On real processes, beside five busy addresses, the light one went from 0% to 100% and the busy ones from 0 to 10.2 Mbps to 7.8 to 8.1, in one run.

**The problem.** A cap counted its addresses in four Misra-Gries counters, and its advice named four and treated the rest as one crowd.
Five like addresses cancel each other in four counters, so most of their bytes fell to the crowd, and a light address was thinned with them.

**The design.** A cap is *crowded* once its unnamed traffic is more than the fair rate. Until then nothing changes, and nothing more is sent.
The servers of a crowded cap count each address in one table that all packet cores share, and list the rates twice a second, at 8 bytes an address.
The owner answers each list with the same addresses' rates over all servers, and advises one fair rate. Plans use a histogram for each server, so their cost does not grow with the addresses.

## What was compared

`ManyAddresses` in the simulator, one seed, from 2 s to 7 s. Busy addresses offer 2, 3 or 4 times an equal share. *Mixed* means that half of them are on one server each, and half on all.
Each cell has what the light address kept, and then the least and the most that a busy one got, over their mean.

| busy addresses, cap, servers | four counters | local rates | census | census, and far excess yields |
| --- | --- | --- | --- | --- |
| 5, 40 Mbps, over 4 | 3%; 0.03 to 2.90 | 100%; 0.82 to 1.26 | 100%; 0.83 to 1.25 | 100%; 0.85 to 1.21 |
| 16, 40 Mbps, on 1 | 100%; 0.30 to 4.02 | 100%; 0.85 to 1.14 | 100%; 0.85 to 1.14 | 100%; 0.97 to 1.06 |
| 16, 40 Mbps, 4 mixed | 6%; 0.04 to 3.95 | 100%; 0.53 to 1.50 | 100%; 0.81 to 1.23 | 100%; 0.80 to 1.23 |
| 200, 300 Mbps, 8 mixed | 60%; 0.53 to 4.23 | 100%; 0.33 to 1.68 | 100%; 0.78 to 1.22 | 100%; 0.81 to 1.16 |
| 8, 10 Mbps, over 32 | 1%; 0.39 to 1.97 | 23%; 0.79 to 1.18 | 100%; 0.79 to 1.24 | 100%; 0.76 to 1.24 |
| 16, 20 Mbps, 48 mixed | 9%; 0.45 to 1.64 | 31%; 0.23 to 1.86 | 100%; 0.81 to 1.26 | 100%; 0.79 to 1.38 |
| 200, 600 Mbps, 2 mixed, with workers | 30%; 0.55 to 4.06 | 100%; 0.62 to 1.40 | 100%; 0.91 to 1.10 | 100%; 0.91 to 1.10 |
| 5,000, 4 Gbps, 8 mixed (run once, not in the test) | 32%; 0.53 to 3.06 | not run | not run | 100%; 0.80 to 1.26 |

- *Four counters* is the same build with the census switched off.
- *Local rates* judges an address by its rate on one server, against one fair rate: a sketch on each server, at its best. It rewards spreading, and takes a light address on one server for a busy one. 784460eb has it.
- *Far excess yields*: a packet beyond 1.4 times its address's fair part uses only a slice that is about to idle, and is not normally asked for. It helped three cases at slices, and made both at the pool worse.

The emptiest second had 98.0 to 99.7% of the cap, against 98.1 to 99.4%. The largest loss is in the first case, from 99.4% to 98.7%.

## Open

- Five of the test's seven cases miss "within 20% of equal". The suspect is that excess packets still take fair ones' room. It was not traced.
- The kernel's program does not have the table, so it gives all addresses of a crowded cap one chance.
- A scan of one cap's addresses can fill a sixteenth of the table, and slows all of that server's lists.
- Not measured: random schedules, shortfall, CPU, control traffic, real processes and TCP.
