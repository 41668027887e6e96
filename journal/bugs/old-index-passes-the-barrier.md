# A device that returns with its old index passes the barrier

**Found by** the tester of routers (a model).

**How it showed.** While no daemon ran, a device that was made anew with its old index forwarded without caps. Before Linux 6.6, so does one that has been in another namespace.

**Cause.** The barrier knows a device by its index and its name.

**Still open.** It ends when the server runs.

**Test.** `test_known_issue_nor_does_one_with_the_index_of_the_old` in `test_attach_leaks.py`.

**What was tried.** Only reasoning. nftables can read nothing that the program writes but a packet's mark and priority, and nothing else of a device but its group. All are the operator's.
