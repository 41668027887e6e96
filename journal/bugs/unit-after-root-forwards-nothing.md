# After one try as root, the unit was ready, forwarded nothing and billed

**Found by** the tester of routers (a model).

**How it showed.** Nothing passed either way, and each lost download was billed with no gap.

**Cause.** Root's daemon had no BPF file system, so it pinned nothing. The unit's could not open those programs, took them for another's,
and went in front of them. They dropped all that it passed. Pins that root did make were not the unit's to open either.

**Fix.** Root writes each program's name under its number in `/run/tidegate/programs`. A daemon knows a program from that, and removes it by
its place in the chain, which takes only `CAP_NET_ADMIN`. Root gives its pins to the folder's owner, and the unit takes over those that are
there.

**Tests.** `test_its_unit_takes_over_from_a_trial_as_root`, at tcx and at clsact, and `test_the_pins_of_root_go_to_the_units_user`.

**Cost.** Such a program cannot be replaced in one step, so both are in the chain for a moment. The last second of a crashed run of root's
cannot be read, and stays a gap. Release 0.4.0 left no list: after running it as root, detach or start this release once as root.

**What failed.** My first plan was that root mounts the file system itself. A later mount hides that one, and `ip netns exec` keeps it to
itself.
