# A server on another's directory billed that one's traffic again

**How it showed.** An independent tester drained s3 and brought its machine back as s4, with the directory renamed. Every replica then billed 2,394,000 bytes for 1,197,000, with no gap. A copy of a running server's directory did the same.

**Cause.** The records name their server, but `telemetry.db` did not, so s4 handed in s3's statements as its own.

**Fix.** A server writes its number into the file's `application_id`, and sets another's file aside as it does a damaged one. A file of an earlier release becomes that of the server which first opens it.
An allocator's book holds the whole region's usage, and is as good on another, so it is not marked.

**Test.** `BadDisk.AServerOnAnothersFile*`. Both of the tester's cases now bill exactly.

**Rejected.** Exiting: a server also starts without another's records, and nothing in its telemetry may stop it from forwarding.

**A twin** is [a server that moves to another region](moved-server-bills-stranger.md).
