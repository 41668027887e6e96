# status-names-no-cause: `status` failed, but did not say what to mend

**Found by** the tests that play each remedy of the manual, and judge `status --check` until it works: `test_outages.py` and `test_recovery.py` in `tests/network`.

| how it showed | cause | it now says |
| --- | --- | --- |
| With two allocators of three dead, it named neither | Only a leader says which replicas are healthy | Without a leader, which allocators the one that answers does not hear |
| With every allocator restored from an image, it said "catching up" for good | The restart gate had one sentence for a log that is coming and for one that nobody has | Which server has seen more, and where the remedy is |

**Tests.** `test_most_allocators_are_started_again` and `test_every_allocator_is_restored_from_an_image` failed before. `tests/promises` now judges `status` in every run.

**Not played.** Allocators that differ, as no fault of this release makes them so. Its steps are played on allocators that agree. Nor is the mending of a link for a table in doubt, which `DoubtedTable.*` has.
