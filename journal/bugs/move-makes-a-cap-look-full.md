# A cap with room lost packets when its traffic moved

**Found by** the lead (a model), when a longer message redrew the schedules of `BatchedReads.CostACapWithRoomNothingAtItsMoves`.

**How it showed.** A group at 88% of 200 Mbps moved between busy servers each second. In 3 of 90 seeds it lost 79 to 95 packets.

**Causes.**

- A flow asks the pool before its first report, and is then taken out of the pool's estimate. The two estimates differed by a tenth of the
  cap, which stayed for as long as the proof of a full cap takes. Those first asks also went on counting as unreported, so the pool was
  called swamped.
- A server that gets the whole cap has to wait until the pool's last burst is paid for, up to 50 ms. Its queue was 300 kB: 12 ms of this cap.

**Fix.** What is left of the estimate cannot make a cap full until somebody asks again, and a report ends its server's unreported asks. The
queue of a whole cap with room is at least as long as the pool's longest burst.

**Test.** The same, with seed 22 added for the second cause. None of the 90 seeds loses a packet now.

**Cost.** Before it has proved full, a cap of over 48 Mbps on one server may hold a packet for 50 ms.

**Wrong guess.** Discounting the remnant alone changed nothing, as the swamped pool overruled it.
