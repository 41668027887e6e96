# explain-misses-a-group: 404 for a group that exists

**How it showed.** 120 callers asked `explain` about two groups and an address among 30,000 groups, on two full cores, while one allocator and one server were restarted. Of about 7,600 calls, five got 404. Their bodies and times were not kept.
A second such run had none, nor had six restarts under three callers, on this code or on 0.5.0.

**Likely cause,** by reading. `explain` needs no majority, so it waits only until its allocator knows the region's time. That allocator may still be applying its log, and then has no such group.

**Open.** It could answer 503 in place of 404 until it has applied what its disk holds. No test sets that scene yet.
