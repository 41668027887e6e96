# A flood of over 28 times its share got no slice

**Found by** a benchmark with [many workers](many-workers.md), whose fix covered only shares of over 1.2 Gbps.

**How it showed.** Each packet that passed needed a token, so the cap carried no more than the server's control thread could.

**Cause.** The owner judged what passes of a flood by its arrivals, times the part that passes. But packets that come within 0.3 ms are one arrival, and thinning them leaves as many arrivals.

**Fix.** A flow is dense if what passes would be dense even in the longest packets, which is from 58 Mbps. Below that, tokens carry at most 4,800 full-sized packets a second, or 112,000 of 64 bytes.

**Test.** `PlanStory.AFortyfoldFloodOnOneGigabitGetsItsSlice`.

**Cost.** In 24 simulated floods of 30 to 60 times caps of 55 to 200 Mbps, asks fell from 7,200 to 2,800 a run. The mean of the emptiest seconds rose from 97.7 to 98.0%, and shortfall, which counts the start, from 1.1 to 1.3%.
