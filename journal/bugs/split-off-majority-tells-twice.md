# Episodes are told twice after most allocators were cut off

**Closed** by [deriving events up to a mark](../final-events.md), which replaced the code and most of the tests that this page names. A replica without a majority no longer looks at caps, so it has nothing to tell twice. `RandomFaults` fails on any repeated event.

**Found by** the tester of the latest fixes (a model).

**How it shows.** An idle server was cut off for 17 s. Three seconds after its return, the leader and a second allocator were cut from the third and from the servers for 7 s. Episodes on a healthy server, which the log already had in full, were told again, for 7 of 8 caps. It depends on timing.

**Cause.** Not traced. The copies are saved among the lone allocator's own events, so they seem to be its sightings. `ConditionWatch::follow()` drops those only once the cap `has_eased()`, which an unheard server can put off.

It was found too late for a fix or a test.
