# A planned stop lost the workers' last batches from the bill

**How it showed.** The tester of routers (a model) stopped a server with eight busy workers on one core, again and again, under an unlimited group's traffic. Up to a batch for each worker left and was not billed, with no gap.

**Cause.** The last usage was collected once the slices had been handed back. Packets that use no share hold up no slice, and a worker counts its batch only when that has left.

**Fix.** A server has left only once the batches that were in hand when it stopped forwarding have ended. If one has not after a lease's length, the server leaves, and that second is a gap.

**Tests.** `LastBatch.*`.

**Cost.** A stop takes one batch longer, or 400 ms with a stuck worker.
