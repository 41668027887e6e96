# A reload during an outage stopped a router

**Found by** the tester of routers (a model).

**How it showed.** A server that forwarded without a lease stopped when it was reloaded.

**Cause.** It has nothing to hand over, so the new process waits like one that has crashed, and an override ends.

**Fix.** The old process tells the new one to hold on. That waits 5 s for a lease, and then fails with the reason. `systemctl restart` goes ahead, and so does a reload to 0.4.0. That release tells its successor nothing, and the tester of the operator's tools (a model) stopped a router that way. So the successor asks its health port: `test_nor_is_one_that_does_not_tell_*`.

**Test.** `Reload.test_a_server_that_forwards_without_a_lease_is_not_replaced`. The tester's script was lost.

**Review.** A later tester found two flaws. The 5 s began only once the table had come, so with no node in reach a reload never ended. And a region on trial was refused, though its new process forwards at once.
The wait now begins at the old process's word, and a trial needs only the table. `test_a_reload_with_no_node_*` and `test_a_server_on_trial_*` failed before.
A second reload beside such a waiting one used to wait 5 s for the TAP devices, by when the first has now gone. It fails at once instead.
