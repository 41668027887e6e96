# proxy-failure-hides-saved-change

**Showed.** An independent tester found it by reading. A proxy's 504 on a write gave exit code 3 without saying that the change may be saved, and another replica's "it was not made" took its place. A proxy's 500 gave exit code 1, which means that nothing changed.

**Cause.** The client took any HTTP answer for the replica's word on the write.

**Fix.** A 5xx without tidegate's error code counts as a lost answer. The write is repeated under its key, and if that decides nothing, the message says that it may or may not be saved.

**Test.** `ApiClient.TakesAProxysFailureForAChangeThatMayBeSaved`.

**Cost.** A proxy's own 503, for a request that it never passed on, is reported as undecided too.
