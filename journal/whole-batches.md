# One call for a whole batch

## The problem

A data plane that embedded the library had eleven duties. In a trial that left out `tidegate_worker_sent()`, traffic stopped while `status` said Healthy.
Our own examples show how easy a slip is: the DPDK one sent 32 packets on one reading of the deadline whatever their caps, which the manual forbids for small ones, and held packets shared their short deadline with new ones.

## Who runs the loop

| option | verdict |
| --- | --- |
| The library owns the thread, and calls back to receive too | No: DPDK and VPP own their loops, and do other work in them |
| One call that returns lists of packets to send and to free | No: the deadline must be read just before each send, and the batch ended after it, so both duties would stay |
| One call with callbacks to send and to free | Chosen |

Five duties are left, none of which a library can take over. The DPDK worker went from 135 lines to 73.

- **The buffer is the caller's bytes, not a parsed header.** The library must mark it, and must parse it again to unbill one that did not leave. So a format names the parser, and a caller needs none.
- **`send` returns a count,** as `rte_eth_tx_burst()` and `sendmmsg()` do. What is left over is freed and not billed.
- **Every batch ends by letting go of the address table.** That costs a fence, and removes the duty to run an empty batch before a sleep.
- **The single steps stay,** for VPP's graph and for flow tables.

## Noticing a missed duty

Three steps can be left out without any other sign: ending a batch, releasing, and asking for the deadline. The last passes a cap, and only after a stall.

Refusing the next call would catch the first at once, but a batch may have any number of admissions, so nothing marks its end but the call that is missing. Time does.
Each duty has a counter that is odd while it is owed, and the control thread looks ten times a second. Counting looks, not time, keeps a pause of the whole process from counting as a miss.
One thread that is descheduled for a second in mid-batch does count, and should: its flows are stopped.

The name goes to the log, `/readyz` and `tidegate_missed_duty()`. `status` names only the server. Carrying the sentence there would need a field in every heartbeat, for a mistake that is made once, on a developer's machine.
