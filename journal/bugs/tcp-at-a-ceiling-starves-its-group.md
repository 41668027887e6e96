# TCP at one ceiling cost its flooded group a fifth of its cap

**Found by** the tester of clients and tools (a model).

**How it showed.** With no fault, a flooded cap of 400 Mbps carried 71 to 84% in every second, while TCP filled a ceiling of 20 Mbps on the same server.

**Cause.** The gauge of TCP counted a lane's report of many kilobytes as one packet, but each packet at the ceiling too. By reading, the group then looked like mostly TCP while its lane was open and like UDP while it was closed, so the lane kept opening and closing.

**Fix.** The gauge weighs by bytes, and remembers at least 20 ms of its share.

**Test.** `TcpAtACeiling.*`, which had 84.6%. The finder's case now has 99 to 100%.

**Cost.** Above 14 Mbps, a change in the kind of traffic is noticed up to 20 ms later.
