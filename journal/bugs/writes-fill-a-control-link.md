# Writes that filled a control link slowed that server's customers (fixed)

**How it showed.** Six writers replace groups of 2,000 IPv6 members as fast as they may. One server's control link carries 2 Mbps, with a queue of 300 ms. A bystander fills a cap of 10 Mbps on that server, and had empty seconds.

**Cause.** Writes [keep to the pace of the slowest server](../write-back-pressure.md), so they fill its link. That had two effects.

1. TCP filled the link's queue, and heartbeats' answers and tokens waited there or were dropped.
2. A change took longer to arrive than the server was willing to wait, so it asked again. Copies took 40% of the link, and the server fell over a second behind, which ends its lease.

**Fix.** `net/send_window` lets a stream to a server have only so many bytes unacknowledged as were acknowledged in two round trips and 10 ms. And a server does not ask again while part of a long message has just come.

Each figure is one run of 9 s with BBR, on three cores of a busy machine. The writes are those that the region saved.

| design | the bystander's emptiest second | the link's queue | writes | leases lost |
| --- | --- | --- | --- | --- |
| Before | 0% | | about 40 | not counted |
| The window, starting at 16 KiB | 80, 47, 27, 47, 23, 10, 14, 46% | 15 ms | 25 to 37 | up to 2 a run |
| And no request while a message arrives | 75, 85, 87%, at the start of the writes | 15 ms | about 50 | 0 |
| And the window starts at what 8 Mbps carries in a round trip, or three segments | 95, 95, 96% | not read | about 50 | 0 |
| The same on a link of 2 Gbps | 93% | | about 195 | 0 |

**Why a window.** An earlier attempt, `a48a99d4`, held the stream to three quarters of its rate once its round trip had grown, and the server fell behind. A window is clocked by acknowledgements, so the link stays full.
That collapse is now explained too: with the queue gone, the copies were still there.

Two other designs were weighed on paper. The server could ask for fewer batches, but one change alone is 130 ms of this link. The window could follow TCP's smoothed round trip, but delayed acknowledgements of small messages inflate that.

**What it costs.** A stream that has been quiet takes a few round trips to reach a fast link's rate, as after any slow start. Each allocator's stream has a window of its own, so three that send at once queue three times as much. That was not measured.

**A change to the test.** It once gave 87.8% on a full machine, with no lease lost. In six more runs, the longest gaps in what arrived matched stalls of up to 56 ms in the test's own sender, whose process was also formatting addresses.
The writers' lists are now made beforehand. The link, the load and the limit are the same. Six runs, three at a time on three busy cores, then gave 97 to 99%.

**Tests.** `test_writes_that_fill_the_control_link_spare_a_bystander` in `tests/network`, and `SendWindowTest.*`.
