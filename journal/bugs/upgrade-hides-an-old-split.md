# An upgrade can hide a split that 0.4.0 made

**Found by** the tester of upgrades (a model). **It is open**.

**How it shows.** Under 0.4.0, [one allocator committed an import that the others refused](import-splits-allocators.md), and those then took a write that clashes with it. After the upgrade all three had the import, the write was gone, and `status` was healthy. Servers that kept their table let an imported cap carry 202%.

**Cause.** The new release replays that commit as made on every allocator, at the same version. Digests begin only at level 2, and servers give none. If the allocators have made a snapshot since the split, it stays and is named.

**Why it is open.** The log does not say how each allocator ran the commit, and the import and the write were both acknowledged, so no replay keeps both. Servers could report a digest of their tables, or load them anew when the level rises. Neither was tried. The first step of an upgrade now compares the allocators' exports.

**Test.** `TwoReplicas.KnownIssue*`.
