# A router with many devices was not ready for seconds after a reload

**Found by** the second tester of routers (a model).

**How it showed.** 4.6 s with 500 devices.

**Cause.** Asking one device for its XDP program lists them all.

**Fix.** Only devices that have such a program are asked. It then took 0.5 s.

**Test.** Only the tester's scene, as a test would have to time it.
