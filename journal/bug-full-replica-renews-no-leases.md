# A replica that restarts behind on a full disk renews no leases

**Open.**

**How it showed.** An independent tester saw it once. A review filled the leader's disk, a tmpfs, made 400 changes, and restarted that replica with the disk still full. When a second replica of three stopped,
all five servers fell to even shares and a flow got 20% of its cap, in 3 runs of 3. Freeing space brought back the whole cap within 2 s. In a run without the refill after the stop, the replica caught up and the flow kept its cap.

Asked at a sound replica, `status` lists the full one as out of touch with the leader and the servers as without a lease. In two runs it also said that more than half of the servers were out of reach, though it heard them all.
Only the full replica's own `status` and log name the disk.

**Cause.** A restarted replica renews leases only once it has every change that was acknowledged before its start (`LeaseService::has_caught_up`), or it could undo a cap cut. In the run that looked, it stayed at version 1.
Why was not traced. The guess from reading is that it cannot save the leader's term, and so holds back the answer that would tell the leader where its log ends. No fix was tried.

**No expected failure yet.** On `DiskFault`'s mock of a full disk the same steps left the replica at version 1 once, but the leases held or came back in all 10 runs of a finished test, with or without `write` failing too.
They also came back in 18 of 18 runs in which a follower missed 1 or 600 changes and the leader was killed before it restarted.
In one more such run it had the newest version within 0.4 s of its start, so those leases were sound.
