# A server that was removed and added again lost each allocator that restarted

**Found by** the second checker's random run 60125 on `54a09553`. After two allocators had restarted, a healthy server had no lease for 8 s, until one of them restarted again. 0.5.0 has no such fault.

**Cause.** Removal raises a server's key serial. A starting allocator greets it with serial 0, learns the true one from its log, and refuses the Welcome. Its next Hello has the new serial, but the same nonce.
A server that holds the cluster key answers to any serial. It found its old offer by that nonce, and sent the same Welcome for ever. It took 3 of 9 restarts.

**Fix.** An offer is only repeated to a Hello with the same serials. None of 9 restarts then lost the server.

**Why it was missed.** The simulator has no handshakes, and the fault needs the log to be replayed within a round trip.

**Test.** `Sealed.AHolderOfTheClusterKeyIsReached*`.
