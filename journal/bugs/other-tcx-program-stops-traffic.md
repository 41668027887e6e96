# Another tcx program that accepted packets stopped all traffic

**Found by** the tester of routers (a model).

**How it showed.** With GRO on, a monitor that returned `TCX_PASS` made the router drop everything that came in there.

**Cause.** Linux then copies old bytes of the packet's control block to `tc_index`, in which one bit meant "released" and another "noted".

**Fix.** A released packet carries a note, which its Release must hold too. The short note in `tc_index` must have exactly its form, and is ignored from a device that is neither attached nor a tunnel. Attached devices clear the field that Linux copies. A probe ends only on its own device, and an index in range.

**Test.** `Layouts.test_accepting_programs_and_*` in `tests/network/test_attach_layouts.py`.

**Cost.** The first try passed nothing that had waited at the entry. Linux shows an incoming packet's delivery time only to a program that also reads its type.
