# A reload failed if the running server was slow for a moment

**Found by** the tester of the fixes for routers (a model).

**How it showed.** `tidegate reload` exited with "Address already in use". The old process went on.

**Cause.** It connected once to see whether the server runs, and again to replace it. A server that had yet to see the first end took the
second for a rival.

**Fix.** It connects once. That costs nothing.

**Test.** `test_reloads_a_slow_server_and_then_again_at_once`.
