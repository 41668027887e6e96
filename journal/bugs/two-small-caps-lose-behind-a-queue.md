# Two small caps with room lose packets behind a slow queue

**Open, and worse than 0.5.0.** A flow of 1 Mbps runs between two members with caps of 2 Mbps, into a queue that holds it for up to 84 ms. Over 96% should arrive. A full run of CI got 95.9%.

| program | runs | lost something | 96% or less | worst |
| --- | --- | --- | --- | --- |
| 0.5.0, and this release before ports | 11 | 0 | 0 | 100% |
| With ports | 27 | 16 | 4 | 92.6% |

Those ran beside other tests. `explain` gives `slice_lag` at both caps, and some `not_sent`.

**Likely cause, by reading.** A packet used to pay both caps in one visit to the daemon. It now waits for each in turn, so packets reach the queue in bunches. A cap may owe only one surcharge at a time (`try_owe()`), and the next costs it packets.

**Test.** `test_nor_does_it_cost_two_such_caps_more` keeps its limit of 96%, so it fails now and then until this is mended.
