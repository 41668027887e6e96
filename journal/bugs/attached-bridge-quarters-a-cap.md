# An attached bridge cut a flow between members to a third

**Found by** the second tester of routers (a model).

**How it showed.** 6.6 Mbps of 20. No release had this.

**Cause.** At the bridge's port, a packet that had paid found later ones of its flow at the daemon, and followed them there.

**Fix.** It follows them only at the first exit at which it could pay.

**Test.** The row `attached_bridge` in `test_attach_layouts.py`.
