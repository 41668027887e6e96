# A replica that had missed a group left it out of the bill

**How it showed.** Three independent testers found it. A replica was down, cut off or on a full disk while groups were created. Its export lacked their rows, with no gap. It called a new group unknown, and billed a recreated one by its deleted namesake.
If each replica was paused while a different group came and went, all three lacked rows for good.

**Cause.** A book has every server's sums, but listed only the serials that it had names for. Names came from its own configuration, or from a peer that had more of them.

**Fix.**

- A serial with bytes and no name is listed as `#SERIAL`, and makes the replica copy its peers' names at once.
- If a peer has more names, or no majority answers, the replica asks the servers for the newest serial that has had traffic. It answers 503 if it cannot name that. So it does for an unknown name while a peer has more.
- A name stands for its newest group if the replica's configuration has not reached that serial.

**Tests.** `MissedGroupTest.*`, `AbsenceTest.BooksWithAsManyNames*` and `AGroupThatNoReplicaCanName*` in `telemetry_test`.

**Cost.** One look-up for each group after each comparison of books. A group that is not the newest is missing from the open interval until its first statement is booked.

**Review.** An independent tester restarted the server, which then no longer knew the newest serial. The replica now also refuses if its own newest serial has no name, or if it could not store a peer's names.

**Ruled out.** Refusing whenever a server has a newer version would refuse for a whole outage in which the last replica is one change of a cap behind.

**Review.** An independent tester paused a replica while a group came and went, and a newer one forwarded. For up to 5 s its list lacked that group, with no gap: a serial without a name was listed only once some of its bytes were booked.
The list now takes such serials from the servers' previews too (`AbsenceTest.SoIsOneWhoseBytesAreNotBookedYet`).
