# A device with a like index hid a tunnel

**Found by** the second tester of routers (a model).

**How it showed.** 400% of the cap, unbilled, while a container's device had the tunnel's index plus 4,096.

**Cause.** The devices of one place had room for the traits of one.

**Fix.** Each place holds eight, by their full index. A ninth makes gaps while members are billed there.

**Test.** The row `*_container_with_a_like_index` in `test_attach_layouts.py`.
