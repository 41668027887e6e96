# One import in four got 429 right after the one before

**Found by** the tester of clients (a model).

**How it showed.** Of 60 imports in a row, 15 to 19 were refused as busy.

**Cause.** The answer went out while the lock was held, and memory was then trimmed under it.

**Fix.** The lock is released first.

**Tests.** `test_one_import_after_another_never_finds_the_allocator_busy` in `tests/admin/test_exit_codes.py`.

**Cost.** None.
