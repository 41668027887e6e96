# A device that went into a container kept a daemon's memory

**Found by** the tester of routers (a model).

**How it showed.** After three containers and reloads, 487 MiB stayed in use after `detach`.

**Cause.** A tcx program moves with its device, out of the daemon's sight.

**Fix.** A device gets its exit program only once it is up or in a bridge, and the barrier keeps it closed until then. A container's end is
normally moved before that. **Open:** a device that was up before it was moved still keeps the program.

**Tests.** `test_leaves_no_program_on_a_new_device_that_goes_to_a_container`. `test_known_issue_nor_on_one_that_was_up_before` shows the
rest.

**Cost.** A device forwards only some tens of milliseconds after it is first up.

**What failed.** Links could be ended from anywhere, but without a BPF file system they end with the daemon, and the exits must outlast it.
Entering the other namespace takes `CAP_SYS_ADMIN`.
