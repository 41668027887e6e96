# mapped-address-loses-its-minimum: `::ffff:10.0.0.1` paid the cap of `10.0.0.1`, but had no minimum

**Found by** the tester of packets (a model).

**How it showed.** Beside a flood, such packets got 12% of the address's minimum.

**Cause.** The address table unmaps an address, but the key by which minimums and fair shares go was a hash of it as it came. So an address that used both forms also had two shares.

**Fix.** `key_of()` unmaps, for the control thread, the workers and the kernel's program alike. While servers of 0.4.0 remain, they list the mapped form under its old key, as before.

**Test.** `MemberKey.IsTheSameForTheMappedFormOfAnAddress`. The first reproduction now has 99.8%.

**Cost.** One comparison for each key. It was not timed.
