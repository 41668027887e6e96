# An overloaded router's full caps did not look full

**Found by** tracing the lanes of `scripts/bench-attached --cases small-caps` while the daemon's core was too busy. Caps that were offered 125% read under 90%, so they got none of the treatment of a full cap.

**Cause.** When the daemon had no room for a packet, the kernel's program dropped it and counted it as unsent, but not as demand. So the daemon measured only what it could read.

**Fix.** The program reports those bytes as it does a lane's drops.

**Test.** `Verdicts.APacketThatTheDaemonHasNoRoomForIsStillDemand`.
