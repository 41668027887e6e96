# A run as root took an allocator's files from its user

**Found by** the tester of the fixes of leases (a model). It came with [another fix](trust-disk-by-hand-locks-out-unit.md).

**How it showed.** The data directory was root's, and the user's group could write to it. After one run as root, the user's allocator could
not start.

**Cause.** Each file was given to the directory's owner whenever root opened it, and not only when root had made it.

**Fix.** Root gives away only its own files. It costs one `lstat`.

**Test.** `FileDiskTest.RootTakesNoFileFromItsOwner`.
