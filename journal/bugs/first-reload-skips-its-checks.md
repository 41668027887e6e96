# The reload that upgrades a router of 0.4.0 skipped its checks

**Found by** the tester of upgrades (a model).

**How it showed.** With a wrong key, or a `health` port that another program held, the old server ended, and 0 of 892 packets arrived. With the wrong key, `reload` also exited with 0.

**Cause.** 0.4.0 tells its successor nothing of its key or its ports, and the successor took no answer for a good one.

**Fix.** With no answer, it greets the old process's control port with its own key, and asks whatever holds the health port for its name. Both of the tester's reloads then failed, and all packets arrived.

**Test.** `Reload.test_a_wrong_key_or_port_is_found_though_*`, which hides the answers of today's program.

**Cost.** A program that holds the port and stays silent delays the refusal by 5 s. If that same reload also moves `control` to the roster's address, nothing is there to greet, so its key is not tried.
