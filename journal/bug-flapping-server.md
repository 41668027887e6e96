# flapping-server: one flapping server held a group at 52 to 85%

**How it showed.** A healthy server was offered more than the cap, and another four times as much. The second was cut off or paused again and again.

**Cause.** A server that was lately silent got no slice, but its demand still counted, so most of the cap moved to the pool for it. At each silence that share had to move back, and could not while tokens for the silent server were out.

**Fix.** A server flaps once it has been overdue twice in 3 s. The other servers' slices are then planned without its demand, as for [a pulse](bug-pulsed-flood.md), and it gets what they leave, or 3%.

**Test.** `FloorBesideAFlappingServer`. Six simulated patterns gave means of 56 to 93%, and now give 97% or more.

**Cost.** On a full cap, traffic through a flapping server gets little until it has been calm for 3 s. One silence changes nothing.
