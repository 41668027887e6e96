# Open: large datagrams to new peers pay twice

**Found by** the tester of the latest fixes (a model).

**How it shows.** The attached device has a macvlan. A member sends 80% of its cap in datagrams of 8,300 or 16,000 bytes, each to a new peer, and 43 or 67% are lost. It came with [another fix](macvlan-container-passes-a-block.md).

**Cause.** Only 6,000 bytes of flows that no exit has seen may come in unpaid. The rest pays at the entry and at the exit.

That fix stays, as fragments passed a block without it. A group could count as known while its fragments are seen to leave. No test shows it yet.
