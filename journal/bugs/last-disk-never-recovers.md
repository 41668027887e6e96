# The steps for `--trust-disk` failed with a minority of disks

**Found by** the tester of the operator's tools (a model).

**How it showed.** Two of three allocators lost their disks, and the third was behind. After the manual's steps no node became ready. The survivor said that it was about to go on. 0.4.0 has the bug.

**Cause.** The steps gave the option only to allocators with a disk. The empty ones asked the servers, and rightly voted for no log that was behind those.

**Fix.** The steps give the option to a majority, and an allocator that lacks one says so.

**Test.** `test_only_one_disk_is_left_and_it_is_behind`.

**Cost.** None.

An empty allocator does not follow a peer's option. One forgotten option could then give up saved changes.
