# A restarted server stayed leased but not ready

**How it showed.** Found while an independent tester's case for another bug was rerun, on a build between two fixes. All nodes but s0 were paused for 70 s with their clocks, and s0 was then restarted in order.
In one run of four it won a lease, but was not ready and forwarded nothing until the run ended 90 s later. `status` named it.

**Cause.** Not found. A leased server is unready if the owner has not welcomed it, if it doubts its clock, or if it cannot send. The log does not tell which.

**Tried.** On `e45a6c1` the same steps passed 20 times of 20, and so did 60 more restarts after pauses of 5 and 70 s. No fix since is known to explain it, so it stays open, with no test.
