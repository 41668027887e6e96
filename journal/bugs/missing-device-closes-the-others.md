# A server did not start again once one of its attached devices had gone

**Found by** the tester of routers (a model).

**How it showed.** A guest's device was deleted, and the daemon later crashed. Each start then failed, so the other device's customers stayed cut off.

**Cause.** A start refused any missing device, as a typing error.

**Fix.** A name may be missing if the barrier shows that a daemon has run with it.

**Left.** The server is not ready until the device is back or off the list, as it may have returned under another name. After a reboot, a missing device still fails the start.

**Test.** `Setup.test_starts_again_though_one_of_its_devices_has_gone`.
