# regrouped-packets-overtaken

**Showed.** An independent tester moved a flooded address between two groups six times, along with 50,000 others. 25 of its packets arrived after later ones, and 36 with two threads.

**Cause.** Another thread writes a heavy change, so new packets went by the new group at once. The old group's held packets were dropped only when the whole change was in force.
With workers, any change had a smaller hole, an import's switch too: a verdict that was on its way back to its worker could no longer be taken back. That one showed in a unit test, but not in 40 real switches.

**Fix.** A worker looks a held packet up again as it lets it go, and drops it if its group or ceiling has changed. It then counts as `not_sent`, as do those that were dropped uncounted on their way to the control thread.
Cached look-ups are refreshed each millisecond while a heavy change is written, or a flow would lose all its held packets for that long. Both runs now have no packet out of order.

**Tests.** `Regrouping.NoHeldPacketFollowsThoseThatWentByTheNewGroup`, `Regrouping.APacketThatIsDroppedOnItsWayToTheControlThreadIsCounted` and `HeavyRegrouping.*`.

**Cost.** One more look-up for each packet that was held, not timed. What the dropped packets had paid is not given back.
