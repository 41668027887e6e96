# Open: a server without a lease gets a change only after those that it missed

**How it showed.** It was left by [the gate on writes](../write-back-pressure.md). A server that missed many changes, on a slow link, takes more than 2 s to apply one that is acknowledged while it catches up. `BusyWriters.KnownIssue*` shows it, and bounds it by the time that the link needs.

**Cause.** Changes apply in order, and a minority of servers without leases holds back no answer.

**What is done.** Cuts of a cap bind as they are fetched. A server that is not current drops the packets of addresses that it does not know, so a new member does not pass uncapped.

**Blocks.** Such a server is *alone*, and forwards a share of the lowest cap that a group can have. So no cut could be passed there, but a block could.
It now forwards nothing from half a second after it went out of date, if a majority has named a newer version. It was not ready anyway. The test is `UndoneRaise.AServerThatIsStillFetchingABlock*`.

**Why it stays.** A raise, or the end of a block, still comes late to that server. These were weighed, and none was built.

| option | why not |
| --- | --- |
| Hold every answer until such a server has the change | One server on a bad link would stop every write, cuts included |
| Send the newest changes first | A move of members means nothing without the changes before it |
