# A second import ended a running restore

**Found by** the tester of leads (a model).

**How it showed.** Both had the same list of endpoints. The import succeeded, and the restore failed.

**Cause.** The client took the 429 to the next allocator, where a new stage ends the old one.

**Fix.** A long call stays with an allocator that answers 429.

**Tests.** `ApiClient.TakesNoLongCallPastAReplicaThatIsBusyWithAnother`.

**Cost.** The second import fails as busy if the first outlasts its `--timeout`. Two callers that begin at different allocators still
collide, as the limits say.
