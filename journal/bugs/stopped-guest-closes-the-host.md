# One device that was missing at boot kept all others closed

**Found by** a tester (a model), in release 0.5.0.

**How it showed.** A host had two guests' ports attached, and booted while one guest was off. The server exited, and the barrier stopped all forwarding.

**Cause.** A start refused any name that no daemon had seen since the boot, to catch misspelt ones.

**Fix.** The server starts, and polices the device when it comes. Until then `status --check` fails and names it. A reload still refuses a new name that no device has, and so does a first start if it has no other.

**Test.** `test_a_device_that_is_missing_at_boot_*` in `test_attach_ports.py`.
