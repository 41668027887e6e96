# full-machine-costs-leases: a full machine cost 512 relays up to 300 leases in five seconds

**Found by** `scripts/bench guard`, at 300%.

**Cause.** A relay with one thread sends its heartbeats between packets. In each timeline that was read, it had run for a few
milliseconds and then waited for a core, so that over 300 ms passed between two heartbeats, or between one and the reading of its answer.
The next was then not counted. Each lapse makes every other server send a reminder, which fills the machine further.

**Fix.** A second thread sleeps until the loop is 100 ms overdue, and lowers the loop's niceness by 10, but not below -15, until its turn ends.
That takes `CAP_SYS_NICE` or `LimitNICE=-15`, which the server's unit now has. It helps only against threads in the same cgroup or session.
[The journal](../no-cliff.md#the-third-round) has the figures and the other forms.

**Open.** Up to 8 leases were still lost among 512 servers, and 15 among 1,000. A relay without the privilege is as before.

**Tests.** `LoopBooster.*` show the change of priority. Only the guard shows the leases.
