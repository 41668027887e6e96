# Open: a revoked token works on after its mount has hung

**Found by** the tester of the latest fixes (a model).

**How it shows.** The mount of the token file hangs, and is taken away with `umount -l`. A token that is then removed from the file still works, and neither `status` nor the log says so.

**Cause.** [Files are now looked at in the background](stuck-key-file-stops-nodes.md), one look at a time, and that look never ends. By reading, the key file and the certificate are alike.

That fix stays, as a hung key file stopped all traffic without it. A look that hangs could be left behind, and should be named. No test shows it yet.
