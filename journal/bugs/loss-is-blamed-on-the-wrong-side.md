# loss-is-blamed-on-the-wrong-side

| how it showed | cause | fix |
| --- | --- | --- |
| 50 Mbps to a cap of 20, without a majority. 2.5 Mbps arrived, and the page said "95% lost: cap of 20 Mbps" | The page, `rates` and the episodes of `explain` named the cause of the most bytes. The figures were right | They give the provider's part first, by the new `cause_below_cap` |
| A flood that got 60% of its cap was the provider's loss in `explain`, and the customer's in rates, events and the page | Only `explain` had that rule | All go by `judge_second()` in `telemetry/explain/blame`, for ceilings too, and while a server is dead |
| One BBR download that just filled a cap of 50 Mbps raised `provider_drops` | Until the owner calls a cap full, a server labels its drops `burst` or `slice_lag`. They stood if their second had room, as it has when a download starts in the middle of it, or pauses to measure its round trip | Around a second that reached the cap, only what a policer without bursts would have passed is owed. That comes from the second's profile, in sixteenths |
| A server 80 to 150 ms from its allocators could not open TCP beside a near one. `status` was healthy, and `explain` blamed the customer | Nothing reported distance | Heartbeats already say whether the last answer took over 50 ms. After a second of those, `status` names the server. Owners note it beside stranded shares, and `explain` names it for that time |
| A dead allocator gave "Data is missing" on complete figures | Allocators were listed with the servers, though they only add reasons | Only servers are listed |
| A total lacked its "≥" while a cut-off server forwarded under `even-shares` | The page took a silent server for one that forwards nothing | Any server that is neither counted nor stopped makes it a lower bound |

**Measured.** Downloads of 22 s through a cap of 50 Mbps, on three relays with two cores. The figures are the bytes blamed on the provider, one for each run.

| download, round trip | 0.5.0 | now |
| --- | --- | --- |
| BBR, none added | 0 | 0 |
| BBR, 20 ms | not run | 0 |
| BBR, 40 ms | 261 kB | 0 and 726 kB |
| BBR, 100 ms | 645 kB | 0 |
| CUBIC, 40 ms | 1,067 kB | 0 |

In the run with 726 kB, BBR overshot and fell back, and offered only 32% and 56% of the cap in its first two seconds. No second had reached the cap, so that loss is a `burst`, and it raised the only `provider_drops` of the six runs. The sums cannot tell it from any other sender's burst under its cap.

Three earlier versions still blamed the provider:

| version | what showed | change |
| --- | --- | --- |
| A second pressed on its cap only if over 3% of the cap came too fast | 147 kB, of a download that began late in a second | Any sixteenth above the cap's rate counts |
| One second's shortfall counted from 3% | 195 kB, in a first second that got 92% | A lone second that gets the floor is full |
| Seconds that could not be judged yet kept the servers' labels | Events for drops that `explain` gave to the customer | `judge_early()` leaves the provider only what no later second can take back |

**Wrong guess.** The rule that turns `over_cap` into `burst` was the first suspect. In the BBR runs it relabelled nothing: the servers' own counters had exactly the bytes that `explain` blamed on the provider.

**Ruled out,** by reasoning:

| option | why not |
| --- | --- |
| Judge by one second's profile alone, with no wait for the next | A profile is empty both when traffic is even and when it is unknown, so the edges of floods would become the provider's |
| Owe an overloaded cap only what its profile allows | A lumpy flood that gets 60% for minutes would be the customer's loss. So three short seconds in a row count whatever their profiles |
| Make `cause` the provider's whenever it has a part | Programs read it as the cause of the most bytes |
| Count a far server's drops as below the cap | The cap had no room for them. The summary says whose fault the distance is |

**Cost.** Rates and events wait two seconds for more caps: those that are overloaded and under 97% full. A smooth sender at 97% to 100% of its cap that loses under 3% of the cap is taken for TCP that fills it.

**Tests.** `WhoseLoss.*` in `telemetry_test`. In `monitor_test`, `AnswersTest.AnOutage*`, and in a browser `StatusPage.WithoutAMajorityOnly*`, `PageFigures.AFarServer*` and `PageUnderAPolicy.ATotal*`.
