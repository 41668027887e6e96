# `--powered-off` was accepted for a running server

**Found by** a second tester of the operator's tools (a model).

**How it showed.** An allocator that had just started, just woken or just lost one link took a healthy server out of service.

**Cause.** No news counted as silence. The others' word counted only once this allocator had lacked the server for a further second.

**Fix.** It is refused if any allocator says that it reaches the server. The answer is 503 until this allocator and a majority have been
listening for a second.

**Tests.** `LostWords.AnAllocatorThatHasJustWokenTakesNoRunningServerForPoweredOff`.

**Cost.** The call waits about a second after an allocator starts or wakes. The command retries by itself.
