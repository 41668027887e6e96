# An empty flag in a call was consent to delete

**Found by** the tester of clients and tools (a model).

**How it showed.** `POST /v1/import?replace=$A&allow_mass_delete=$B`, with both variables unset, deleted 200 groups. 0.4.0 does so too.

**Cause.** `query_flag()` read an empty value as true, so that a bare `?dry_run` would work. No page said so. `powered_off`, `skip_silent` and `discard_later_changes` were read alike.

**Fix.** An empty flag gets 400.

**Test.** `Slips.AnEmptyFlagInACallIsNoConsent`.

**Cost.** A call with a bare flag must add `=true`.
