# long-frame-ends-server: a frame that there was no memory for ended the process

**Found by** the tester of the stated limits (a model).

**How it showed.** A server that was limited to 1 GiB exited with `std::bad_alloc` on a control frame of 128 MiB, from a sender with the cluster key.

**Cause.** Gathering a frame, checking its tag and parsing it each take a copy, and none of them expected to be refused.

**Fix.** Each now counts the frame as refused. Nothing has reached the node by then, so its state is whole.

**Test.** `Shortage.AFrameThatThereIsNoMemoryFor*`.

**Cost.** None. A cgroup's limit refuses nothing, and kills instead, so it must leave room for the copies.
