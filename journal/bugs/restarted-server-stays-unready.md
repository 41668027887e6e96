# A restarted server stayed leased but not ready (no bug)

**How it showed.** Found while an independent tester's case for another bug was rerun, on a build between two fixes. All nodes but s0 were paused for 70 s with their clocks, and s0 was then restarted in order.
In one run of four it won a lease, but was not ready and forwarded nothing until the run ended 90 s later. `status` named it.

**Cause.** The reproduction's, not the server's: it turned the monotonic clocks of running nodes back by 70 s, which no machine does.
It stops the nodes with a signal, and subtracts the pause from their clocks just before it lets them go on. In that run something had let them go on 34 s early.
The log shows it: s0 won a lease in the middle of the pause, and its planned stop took 340 ms in place of 3, as the owner did not answer its farewell. What sent that signal is not known.

An owner numbers sessions by its clock, and refuses any from before a server's last proved silence, so by the code it refuses every session after such a step.

**Shown.** With the nodes let go 34 s early on purpose, `f27e446` gave the same log in 2 runs of 2: the early lease, the slow stop, and a server that stays leased but not ready. Nothing was changed.

**Control.** On `e45a6c1` the same steps passed 20 times of 20, and so did 60 more restarts after pauses of 5 and 70 s.
