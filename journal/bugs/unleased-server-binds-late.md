# Open: a server without a lease gets a change only after those that it missed

**How it showed.** It was left by [the gate on writes](../write-back-pressure.md). A server that missed many changes, on a slow link, takes more than 2 s to apply one that is acknowledged while it catches up. `BusyWriters.KnownIssue*` shows it, and bounds it by the time that the link needs.

**Cause.** Changes apply in order, and a minority of servers without leases holds back no answer.

**What is done.** Cuts of a cap bind as they are fetched. A server that is not current drops the packets of addresses that it does not know, so a new member does not pass uncapped.

**Why it stays.** These were weighed, and none was built.

| option | why not |
| --- | --- |
| Hold every answer until such a server has the change | One server on a bad link would stop every write, cuts included |
| Send the newest changes first | A move of members means nothing without the changes before it |
| Forward nothing until it has caught up | It would stop every group's sound traffic on that server, for one group's change |
