# bulk-call-waits-on-frozen-replica

**Showed.** An independent tester found it by reading. With a replica paused in mid-call, `import` and `export` still hung after 40 s, under the default `--timeout` of 5 s. They would have for an hour, as would `backup` and `restore`.

**Cause.** A long call sends nothing until it is done, and a frozen process's kernel keeps its connections open. The client asked `/readyz` only before the call.

**Fix.** During the call the client asks the same replica for `/healthz` on a second connection. After a silence of `--timeout`, or 3.5 s if that is longer, it hangs up and goes on under the same key. Each other replica still gets its turn.
The same export then ended 5.6 s after the pause, and the import, of 20,000 groups, after 10.5 s.

**Test.** `ApiClient.LeavesAFrozenReplicaInALongCallAndWaitsForOneThatWorks`.

**Cost.** Four small requests a second during a long call. Behind one address that spreads connections over several replicas, another may answer for the frozen one.
