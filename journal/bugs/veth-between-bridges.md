# A veth pair between two bridges counted as the wire

**Found by** the tester of routers (a model).

**How it showed.** A second of 154%, drops billed, and the machine's own packets policed.

**Cause.** The veth's exit billed, and its other end gave the machine's own packets an incoming device.

**Fix.** A veth with both ends in the namespace hands the note on, and gives the machine's own packets one that says so.

**Test.** `Layouts.test_two_bridges` in `tests/network/test_attach_layouts.py`.

**Cost.** Such own packets lose a delivery time that their sender has set.
