# second-move-stops-traffic: a restarted node forgot where its peers had moved

**Found by** a tester of [the fix for moved nodes](moved-allocators-stay-dead.md) (a model).

**How it showed.** The allocators had moved once. Every file got their third address, and the servers were restarted first. All traffic stopped for 8 s.

**Cause.** A restarted node knew the roster's address and the file's, and the allocators were at neither.

**Fix.** From level 2, a node saves where it has found others in the file `moves`. Its next process asks there, and uses that address once it gets an answer, until the roster's or the file's speaks.

**Test.** `NewPlace.ANodeThatHasMovedIsFoundUntilItMovesAgain`, on real processes.

**Wrong guess.** At first the saved address took the place of the roster's. A node that had briefly followed a replaced process would then have kept to it through every restart.

**Cost.** One small file, written on another thread. Level 1 keeps the bug.
