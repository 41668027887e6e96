# old-packets-fill-a-late-relay: a relay that could not keep up forwarded a third of what it could

**Found by** timing 0.5.0 against 0.4.0 on a full machine (a model).

**How it showed.** Six servers could forward 55,000 packets a second of small full caps. Offered 93,000, they forwarded
as few as 21,000, and dropped most of the rest as `slice_lag`.

**Cause.** A full socket held about 300 ms of packets. Since 0.5.0 that time counts towards a packet's hold. So the
server read each packet, found it too old to wait for a token, and dropped it. 0.4.0 forwarded them up to 0.6 s late.

**Fix.** After 100 ms of backlog, a thread sheds the old packets of full caps, and shrinks its socket to about 90 ms of
packets. A late thread also reads 64 packets at a time, so that tokens and heartbeats do not wait for 512.

**Tests.** `SocketBacklogTest.*`, `LateReader.*`.

**Still open.** [Far past a full machine](../no-cliff.md#what-is-left), a region still forwards less than its best.
