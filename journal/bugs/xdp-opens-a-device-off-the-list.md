# XDP forwarded through a device that had been taken off `attach`

**Found by** the tester of routers (a model).

**How it showed.** A blocked member's packets all passed, unbilled, if its device had left `attach` but not `xdp`.

**Cause.** XDP took the device for an uplink, and ran before the programs that keep it closed.

**Fix.** Such a device is no port for XDP.

**Test.** `InTheDriver.test_a_device_that_is_no_longer_attached_stays_closed`.
