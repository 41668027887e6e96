# An import and its own repeat ended each other

**Found by** the tester of clients and tools (a model).

**How it showed.** The link to an allocator broke during a staged import, and the call was repeated at another under the same key. Both got 409, nothing was made, and the key was spent. `tidegate import` did that to itself.

**Cause.** The repeat displaced the first stage. The first call then saved its refusal under the key, and the repeat's switch replayed that.

**Fix.** A displaced call waits for its successor to end before it saves a refusal, and so replays the success of a repeat. It gives up with 503 if the successor stands still. It also looks whether its stage stands before it sends the switch, whose refusal would spend the key. No rule of the log changes.

**Test.** `Repeats.OfAnImportThatIsStillStagedMakeIt`.

**Cost.** An import that a stranger's has displaced gets its 409 only when that one ends. Each staged import makes one more read.

If a repeat begins in the milliseconds between that read and the switch, both still get a true 409.
