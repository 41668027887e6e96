# A router's strict cap was passed in two tests of one run (open)

**Found by** `.ci/run` on `5318af85`, on a virtual machine that ran about ten suites at once. The two failures were 100 s apart.

| test | fullest second |
| --- | --- |
| `Guests.test_both_ends_pay_for_what_nat_turns_back_into_an_attached_bridge` | 102.0% |
| `Filters.test_attach_lan0__mirror` | 112.9% up and 112.2% down |

Neither server logged a warning or lost its lease. Both tests had passed on `c076d366`. They did not fail again in 15 and 24 runs beside a simulator on all cores, which does not clear them.

**Not traced.** The tests keep no arrival times. Both directions were over by about the same 0.12 s, which suggests one cause outside either cap: packets that waited in the kernel on a stolen processor,
or a step of the wall clock, by which arrivals are stamped. Stolen time was not recorded for those seconds.

**Next.** Have the judge print the arrivals around the fullest second, the stolen time, and any step of the wall clock against the steady one.
