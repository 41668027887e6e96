# Before Linux 6.6, no device can have an `ingress` qdisc

**Found by** the tester of routers (a model).

**How it showed.** At clsact, `tc qdisc add dev X ingress` failed on a new device. If it came first, the server was no longer ready.

**Cause.** Every device needs an exit program, and `clsact` takes the place of `ingress`. The mend of [moved-device-keeps-memory](moved-device-keeps-memory.md) made the server wait until a device is up, so that it mostly came second. A first start beside such a qdisc closed the router, where 0.4.0 had refused to start.

**Fix.** The server waits only at tcx, as a qdisc does not move with its device. A device that is down costs no readiness. A start on an open machine tries every exit first. **Open:** the operator's command still fails. A filter that is added with `tc filter add dev X ingress` works without it.

**Test.** `Setup.test_a_failed_start_names_its_cause_and_attaches_nothing`, and `test_known_issue_at_clsact_a_new_device_takes_an_ingress_qdisc`, which also requires the cap and readiness.

**What was tried.** Only reasoning. Those kernels have no other outgoing hook for BPF on a device without a classful queue.
