# A reload failed straight after another

**Found by** the tester of the fixes for routers (a model).

**How it showed.** 9 of 32 such reloads exited with "Device or resource busy".

**Cause.** The process before the running one still held its TAP devices, so both sets of names were taken.

**Fix.** The new process waits up to 5 s for one. A start beside a stuck process fails that much later.

**Test.** `test_reloads_a_slow_server_and_then_again_at_once`.
