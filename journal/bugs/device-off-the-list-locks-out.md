# A device that was taken off `attach` stopped the router's own packets

**Found by** the second tester of routers (a model).

**How it showed.** None of 179 passed, behind a veth pair.

**Cause.** It kept the last daemon's programs, which did not know the new one's notes.

**Fix.** It gets the new daemon's stand-ins.

**Test.** `Setup.test_a_device_that_is_taken_off_the_list_*`.
