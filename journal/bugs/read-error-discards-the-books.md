# A failed read made a node set its sound usage records aside

**Found by** the lead (a model), from a lead of the tester of promises (a model).

**How it showed.** Reads of `telemetry.db` failed for a second as an allocator started. It called the file malformed, moved it aside, and went on with an empty one. A fault of shared storage could so empty every copy of the bills. For `log.sqlite`, the operator was told to move the file aside.

**Cause.** SQLite reports `EIO` from a read as corruption, and its `quick_check` lists a page that it cannot read as damage.

**Fix.** Both files are opened through a thin VFS that reports a failed read as an I/O error. The node keeps the file and tries again.

**Test.** `AReadError.IsNoDamage`. A real allocator, with reads that a preloaded library failed, lost its file on 0.4.0 and keeps it now.

**Cost.** A file with a sector that stays unreadable is no longer replaced by itself. The node logs the error, and the operator must replace the disk.
