# `tidegate barrier` could close a running router for good

**Found by** the tester of routers (a model).

**How it showed.** After about one flush of the firewall in 40, with the command that the manual names, nothing was forwarded and `/readyz`
gave 200. A saved rule set or `nft flush table` did the same, or left the barrier open.

**Cause.** The daemon and the command both found no barrier, and both wrote one. Both asked only whether the chains existed, so the daemon
took the closed one for its own.

**Fix.** The daemon stamps its barrier, lists it after writing, and writes it again whenever a later listing differs. The command creates
the tables, which fails if they are there, and replaces only ones that stop nothing.

**Tests.** `Barrier.test_a_running_server_mends_whatever_is_done_to_it` and
`Barrier.test_its_command_mends_an_empty_one_and_leaves_a_whole_one` in `test_attach_setup.py`.

**Cost.** Two more runs of nft for each change of the barrier.
