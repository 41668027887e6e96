# Writes that fill a control link slow that server's customers (open)

**How it shows.** Eight writers replace groups of 900 IPv6 members as fast as they may. One server's control link is slow, with a queue of 50 packets. A bystander fills a cap of 20 Mbps on that server.

**Cause.** Writes [keep to the pace of the slowest server](../write-back-pressure.md), so they fill its link. TCP then fills the link's queue, and the datagrams that renew leases wait there or are dropped.

| design | link of 20 Mbps: the bystander's emptiest second | link of 4 Mbps |
| --- | --- | --- |
| As it is | 30%, 65% | 0% in both runs, and about 35% in most seconds |
| Streams are paced, in `a48a99d4` | 80% | 0% from the third second on: the server fell behind and lost its lease |
| The link serves UDP before TCP | 80% | 100% |

Each figure is one run of 14 s, with BBR. The machine stalled for up to 100 ms in the runs at 20 Mbps.

**The pacing** read `TCP_INFO`, and held a stream to three quarters of its achieved rate once its round trip had grown by 8 ms. It was reverted.
Its collapse was not traced. Probably the server, which asks again when an answer is late, filled the slowed stream with copies.

**Left to try.** The write gate could narrow its window when a server's heartbeats show a growing round trip. That slows the writers, so no server falls behind.

**Test.** `test_known_issue_writes_that_fill_*` in `tests/network`.
