# A replica that returned reminded every server, and held up their workers

**How it showed.** An independent tester ran a data plane whose workers and control thread shared three cores with the rest of the region. In 7 of 135 returns of an allocator from a kill or a pause, it lost up to 10 packets of each flow, also of those without a cap.

**Cause.** Such a replica hears a server only from the second heartbeat on, since the first echoes an old stamp. So it sent reminders meanwhile. The library's workers wait 2 ms for the control thread to read one, and then refuse every packet.

**Fix.** A heartbeat that is not fresh still shows that the server ran: at the echoed instant plus the time for which it held that stamp, or at its arrival if it is the first since the replica's start. Reminders begin 120 ms after that.
A late or replayed heartbeat gives an old instant, so it delays none.

**Tests.** `StoppedClock.AReplicaThatRestartsRemindsNoServerThatIsAwake`, with 114 reminders before, and `*NorDoesOneWhoseAnswersAreLost`. The tester's run was not repeated.

**What is left.** A lost heartbeat and a peer's restart still bring reminders, so a control thread that is over 2 ms late then costs packets. The manual asks that it run every millisecond, and now names this cost.
