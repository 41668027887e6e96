# One flipped bit in one book changed bills, on every replica

**Found by** an independent tester.

**How it showed.** One bit of a stopped replica's `telemetry.db` was flipped. In the serial of a name, it made the two healthy replicas bill that customer 0. In the index of the sums, it made that replica bill 580,000 bytes for 360,000. In a sum that 0.2.0 had stored, it gave 1,408,576. Nothing was logged.

**Cause.** A row without a checksum was taken on trust, as one of an earlier release. A flip that puts rows out of order hides their checksums from look-ups, so damaged rows passed that way, and peers copied the name. The upgrade never gave old sums a checksum.

**Fix.**

- A sealed sum without its checksum is damage.
- The tables of names are checked for order when the file opens. An earlier release's names get their checksums then, and after that a name without one is damage.
- An earlier release's intervals are sealed in the background, ten a second.

**Tests.** `FlippedFile.*` flips, one at a time, each bit of every non-zero byte of the sums, the names and their indexes, in a new book and in one of 0.2.0. Each flip must be noticed or change nothing. The tester's four cases pass.

**Cost.** After the upgrade a replica rewrites its history once, which takes about an hour for 100 days. A bit that flipped before then cannot be noticed. Names that are out of order cost the whole file, which is set aside and copied from the other replicas.

**What failed.** The first fix missed a serial that flips to 0, which no listing reaches. The test found it. SQLite's check of the whole file would read gigabytes at each start, so it was not used.

**Review.** The mark `sealed` is never taken back, which raised the doubt that it could refuse sound usage for good. It cannot: it only ends the background pass, and no read consults it. Every build that seals a sum stores its checksum in the same transaction.
A region was run by 0.2.0, this release, 0.2.0 and this release again. 0.2.0 rewrote a sealed sum without a seal, and all three replicas then billed the 1,600,000 bytes exactly (one run). Such a sum is taken on trust until it is next written, and the changelog forbids that downgrade.
