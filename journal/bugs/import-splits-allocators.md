# One allocator committed an import that the others refused

**How it showed.** The tester of the operator's tools (a model) restarted one allocator, and imported 601 rows through it. The call succeeded, and all three said that they were healthy, but only that one had the rows. A cap that the import cut carried 401%.

**Cause.** The walk that carries the other groups into a stage ended at `PagedArray::extent()`. That counts the pages which a process has ever written, so it is lower after a snapshot. A step that filled up exactly at the end of the last page ended the walk on the restarted replica alone, and the others refused the commit as too early.

**Fix.** The walk and the commit now ask only whether a group lies further on. A full step also always answers `more`, so that a replica of 0.4.0 gets the step that it may still need. From level 2, presences carry a digest of the groups at their version, and `status` names a replica that differs. A difference stops nothing: a wrong digest would otherwise stop the region.

| option | why or why not |
| --- | --- |
| End the walk at the highest group, under new `Rules` | It leaves level 1 open to the split |
| Never end it on a full step | A log of 0.4.0 in which all replicas ended it there, and a group was then created, would replay to a refusal |
| **End it as a replica of 0.4.0 does just after loading a snapshot** | Any replica could have been in that state, so it needs no new rule, and holds at level 1 too |

**Tests.** `TwoReplicas.*`, at both levels, apply each command to a replica that has always run and to one that has just loaded a snapshot, and compare results, images and deltas. `Numbers.AReplicaWhoseGroupsDiffer*` finds a difference and mends it as the manual says.

**Cost.** One more step for an import whose last step is full, and a hash of each group that changes. While replicas of 0.4.0 remain, they can still split among themselves.
