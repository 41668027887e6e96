# explain-after-import-jams-bills

**How it showed.** After an import of 200,000 groups, one `explain` took 0.6 s on every allocator. With 15 callers, 11 of 26 bills were refused, and `status` said "cannot keep usage".

**Cause.** To find a subject's earlier groups, each allocator read every change since the window began, several times, and again for each repeat of the question. That ran on the thread that keeps the books, whose peers then took its silence for a failing disk.

**Fix.** The log of changes is cut into runs of up to 256 rows. Each has an index in memory of its serials, names and address ranges (`telemetry/explain/change_index`), so a question reads only the runs that concern its subject. The index is built in spare time, after a restart too. Questions wait in [the readers' queue](explain-jams-servers.md), behind those about the books. In the same scene, all 87 bills were answered, and `status` stayed healthy.

**Cost.** Up to 20 bytes for a changed group, 8 for an IPv4 member and 32 for an IPv6 one, for six hours. Neighbouring members share one range.

**Ruled out.** An SQL index serves names and serials, but members are packed in one column. A table with a row for each member would add 1.5 million inserts to a large import, and 0.5.0 would not keep it up to date after a roll back. Nothing on the disk has changed.

**Tests.** `MembershipLogTest.*` and `Readers.AReplicaThatIsFull*` in `telemetry_test`.
