# Allocators on old images gave a serial again

**How it showed.** The tester who followed up leads (a model) put all allocators back on images while the servers were off, and created a group before the steps for `--trust-disk`. It was billed 600 kB of a group that the images lacked, with no gap.

**Cause.** Serials leapt only at a recovery. With the servers off, nothing tells the allocators that they are old.

**Fix.** From level 2, a command carries `least_serial`: the stretch of the second in which its replica last saw the leader change. Going back to images takes an election, so whatever was given up lies below.

| option | why not |
| --- | --- |
| Leap by the time of every command | Bills are stored in pages of 256 keys, so each group would get a page |
| Fork at every cold start | Versions would leap too, and servers could no longer show that changes were lost |
| At level 1, raise serials by an import's first step | That takes versions, which hides as many lost ones from `LossGuard`, and it ends any import under way |

**Test.** `Numbers.ReplicasOnOldDisks*`.

**Cost.** The first group after an election starts a new page of the books. It needs wall clocks that are roughly right, as the recovery does. Level 1 keeps the fault.
