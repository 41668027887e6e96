# An override read the key file again

**Found by** the tester of the clients' record (a model).

**How it showed.** While the key file's mount hung, one `override` made every server's health port stop answering, so routers withdrew them all. With the file only missing, servers refused the order, as in 0.4.0.

**Cause.** The health port's only thread loaded the file for each order. [The fix of hung key files](stuck-key-file-stops-nodes.md) had missed that reader.

**Fix.** An order is checked on the node's thread, with the keys that are in force.

**Test.** `test_nodes_go_on_while_the_opening_*` in `tests/network`.

**Cost.** A new key can sign orders half a second after it is in the file, and not at once.
