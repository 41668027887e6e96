# Mending a split under 0.4.0 swapped bills at the upgrade

**Found by** the tester of the operator's tools (a model).

**How it showed.** 0.4.0's allocators [differed on an import](upgrade-hides-an-old-split.md). The operator followed the manual, imported the rows again, and upgraded. Two groups were then billed nothing, and a later one was billed for their bytes, with no gap.

**Cause.** The second import gave the rows new serials. At their next start the allocators replayed the first as made, so the rows had its serials, and each later group got somebody else's. A restart of 0.4.0 does the same.

**Fix.** The manual now upgrades the allocators before anything is put again, so no serial changes. For a region where that has happened already, an allocator with such an import in its log compares its book's names with its groups before it stores any.
If a serial has another name, or a name a lower serial, the time since the import becomes a gap.

**Test.** `GroupWatch.BillsHaveAGap*`.

**Cost.** That gap is in every group's bill, as no record of level 1 holds one for a single group. Each start of an allocator before `finish` extends it.

**Not built.** To move the bytes to their owners: during the upgrade the books and the servers go by both numberings at once, and a statement does not say by which.
