# long-holds: packets waited up to 364 ms after a pause (partly open)

**How it showed.** In `loads` 32007171, servers that are short of CPU wake from a pause of 0.7 s into a flood.

**Cause.** The hold starts when a packet is read. Only those read within 2 ms of a stall had it taken off, but the backlog took over 150 ms to read, and later packets lay behind it.

**Fix.** For as long after a stall as it lasted, up to 500 ms, the time since it ended comes off each hold, up to 150 ms.

**Test.** `PoolStory.APacketThatMayHaveLainBehindTheBacklogOfAPauseIsHeldForLess`. The seed passes.

**Cost.** Just after a pause, packets wait only 130 ms for a token or an owner.

**Not mended.** This is an estimate. A server that falls behind without a stall, or by more than 150 ms, still adds its hold to the time in the socket; only the kernel's time of arrival would show that. The 27,000 long waits in the rehearsal at 4 Tbps were not traced, and it was not run again.

**Tried.** Allowing for only 150 ms after the stall left 336 ms in that seed.

**Review.** The seed holds a packet for 364 ms on `0f7d257`, and passes with the fix. But only a held packet's timer showed a stall, so a server that held none as it paused allowed for nothing.
Now the timer of any flow that it has reported shows one too: `PoolStory.APauseIsNoticedThoughNoPacketWasHeld`. A server that was idle still notices none.

**Floods that passed for huge trains.** The second checker saw smooth traffic held for 374 to 518 ms, at 4.5 and 50 times its cap. A server reads such a flood in batches that are over 3% of a second's cap, so the owner allowed the hold of 1 s.
Only long pauses need that. Now trains are huge only if the excess takes over 20 ms to bring one: `AccountStory.OnlyHugeTrainsWithLongPausesGetTheLongHold`. Both cases then held on real processes.

**Backlogs that passed for huge trains.** Holds of 356 and 578 ms were seen on real processes just after every node had been frozen, and of 762 ms beside a server whose workers kept stalling.
The simulator showed such holds once the region was paused four times in a row: up to 806 ms, in 29 of 480 runs, and in none of 480 with one pause. A backlog has the size and the long pause of a huge train, and three of those earn a cap the hold of 1 s.
The owner left out the backlog of a server that it had seen fall silent. It sees nothing when it was paused too, or when only a worker stalled.

The server does know. Its asks now say so, for as long after a stall as that lasted, and the owner counts no train from them. A stall shows in a late timer, or in a worker's batch that took over 10 ms. None of the 480 runs holds a packet too long now.
Tests: `LongHolds.*`, `WorkersBacklog.*` and `AccountStory.TheBacklogsOfAServerThatKnows*`. It costs a byte in each such ask, and true huge trains are recognised later on a server that keeps stalling. The runs on real processes were not repeated.

**Workers that stall between batches.** It was thought that only the kernel's times of arrival could tell that from a pause in the traffic. But a worker that holds a packet must run a batch every 200 us, so a longer gap is a stall.
The daemon's workers now run one every 4 ms when they hold none too. A worker's stall, also one within a batch, used to come off no hold, and now does: `WorkersGaps.*`, with a wait of 332 ms before.

Two more waits were left out. Only 50 ms of a stall came off the holds of the first packets after it, which is now 150 ms as for the later ones.
And packets that stayed unread while [a jump of the wall clock](wall-step-costs-a-lease.md) was judged got their whole hold afterwards: `WallStep.ItsWaitComesOffThePacketsHolds`.

**Cost.** An idle forwarding thread wakes 250 times a second.

**Times of arrival.** An even share holds packets for up to 280 ms, so a short wait in the socket passed the limit too: the second checker saw 304 and 310 ms, and 319 in a long run. A relay now has the kernel date each datagram. That wait comes off the hold, and a packet that lay for over 10 ms counts for no train.
The date is by the wall clock. One from before the socket was last empty shows a step of that clock, and is ignored. `tidegate_worker_run()` now asks to be run every 4 ms, not every second, so a stall between its batches shows as the daemon's do.
Tests: `LongHolds.CountTheTimeInARelaysSocket` and `DataSocket.TellsHowLong*`.

**Cost.** A relay drops a packet that has lain for over 280 ms, unless a lane passes it at once. The kernel reads a clock for each packet that the machine receives, which was not timed. An idle worker of the library wakes 250 times a second.

**Still open.** A library that is driven in single steps may sleep while it holds no packet, so its stall between two batches does not show: `AccountStory.KnownIssueASmoothPacketWaitsBehindAnotherServersBacklogs`. Only its data plane's times of arrival would tell.
To hold no smooth packet for over 300 ms instead would drop all of them beside true huge trains, whose queue is longer. In the library and on an attached server, a stall of over 150 ms still adds the rest of its length to a wait.
