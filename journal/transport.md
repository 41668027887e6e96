# The control transport and the loopback cluster

All figures are from one 32-core virtual machine that was busy with other work.

## Datagrams or streams

A lease lasts 400 ms, and TCP waits at least 200 ms to repeat a lost segment, with everything behind it waiting too. A late
heartbeat is also worth less than the next one. But snapshots and tables run to megabytes, and need congestion control.

| option | verdict |
| --- | --- |
| TCP for everything | Not built: two losses in a row on one connection take longer than a lease. |
| UDP for everything | Not built: it means writing fragmentation and congestion control. |
| QUIC | Not built: Debian 12's libraries leave the event loop and TLS glue to the caller, and it adds a handshake to every pair. |
| **UDP for short lease, slice and election messages; TCP for the rest** | Chosen. The protocol sees one unreliable `send` and cannot tell which was used. |

Because every message may be lost anyway, a connection that stalls for 1 s or takes 300 ms to open is simply dropped. That keeps
TCP's exponential back-off from outliving a partition. With all control ports of an 8-server region blocked by nftables for 0.9, 1.9,
4.4 and 7.4 s, a change made at the heal was on every server after 219, 368, 167 and 27 ms.

The first version counted a connection as open only once it had been written to. Under the thread sanitizer a test took more than
300 ms between queueing and flushing, and a healthy connection was dropped with its queue. It now asks the kernel.

## Authentication

This is the frame below level 3. From then on it is [sealed](keys.md).

A frame names its sender and carries a SipHash tag. A nonce and encryption would add 12 to 24 bytes to each, to hide addresses and
rates that the same network carries in the clear as customer packets.

At peak a region sends over 20,000 frames a second, and most hold under 60 bytes of message.

| framing | overhead | control traffic at peak | verdict |
| --- | --- | --- | --- |
| Version, sender, receiver and a 128-bit tag (ae73a8f) | 21 bytes | 2.72 MB/s | Dropped |
| **Version and sender in two bytes, the receiver only under the tag, and 64 bits of tag** (3ec50d8) | 10 bytes | 2.50-2.53 MB/s | Chosen. A forgery can be tried only by sending it |
| A heartbeat shares a datagram with a slice frame | | | Not built: by estimate, one heartbeat in ten to the leader has a frame within 1 ms |

Until 39e22d0 both were in use, and nodes agreed on the short one through a field that lapsed after 500 ms. That allowed rolling
upgrades, but tied every message to what older nodes could read. There is now one encoding, whose version is that of the whole control
format. A frame of another version is refused, but its tag is checked first, so `status` can name the sender and a stranger cannot make it.

The transport does not stop replays. A window of sequence numbers needs an order among a sender's restarts, and a server has no disk to
trust and a wall clock that may step back. The protocol already takes repeated and late messages. The one new danger was a
timestamp recorded before a reboot: the clock passes through the same values again, so an old echo would one day look
fresh. Each process therefore adds a random offset of up to 4.5 years to its clock.

## Leases first

One thread serves a node. Datagram sockets are read in every round; all TCP connections and posted tasks share 1 ms a round.

| design | under overload |
| --- | --- |
| Lease messages at once; all else queues once 1 ms is used, up to 65,536 messages (ae73a8f) | Votes and Raft heartbeats wait behind slice frames. The queue gets 1 ms a round against 3 ms of rebalancing, and in the simulator grew over a second old. Answers to heartbeats wait for the end of the round |
| **All but slice messages at once, and their answers sent. Slice messages queue, up to 16,384 and 250 ms** (3ec50d8) | An allocator works on that queue for up to 10 ms before it rebalances, and reads its socket again after each 1 ms |

Order within the process was not enough on a machine with four times more work than cores: the allocators were one thread each among a hundred, stalled
for over 400 ms, and all 96 leases lapsed together. The allocator's loop now asks for niceness -15, and in a loopback cluster each allocator has a session, and so a
scheduling group, of its own.

## The cost of waking

The leader handles about 11,000 frames a second each way, and woke for nearly every other one. These are single runs of
`scripts/bench peak --seconds 12 --seed 7301`, with the protocol of ae73a8f.

| design | leader's wake-ups a second | cores | shortfall |
| --- | --- | --- | --- |
| Wake for each datagram and timer (ae73a8f) | 5,400 | 0.44 | 0.146% |
| Parse into an arena on the stack, and use short frames | 5,400 | 0.45 | 0.134% |
| And start a busy loop's rounds 500 us apart | 2,600 | 0.32 | 0.174% |
| 700 us | 2,000 | 0.27 | 0.206% |
| 1 ms | 1,500 | 0.30 | 0.129% |

The gap is 750 us. A quiet loop may take 32 rounds without it, and a loop that is behind never waits. The worst busy group lost
1.7% and 2.0% without the gap, and 2.2% to 2.3% in three runs with it; runs of ae73a8f range from 1.4% to 2.7%.

At 700 us, 42% of the leader's time is in tidegate's own code, 28% in `sendmmsg`, 15% in the C library and Protocol Buffers, and 2% in `recvmmsg`. Two
thirds of `sendmmsg` is waking the servers, which the sender pays for only on loopback. Authentication is 0.6%, so a cheaper tag would gain nothing.

A profile of the one process had put 19% in `finish_task_switch`. Some of that is the profiler, which starts a timer at each wake-up; these
shares are from a profile of the whole machine.

## The clock

| clock | fault |
| --- | --- |
| `CLOCK_BOOTTIME` (ae73a8f) | A time daemon slews it. adjtimex(2) allows a tenth, and chrony by default uses a twelfth, where leases allow for a thousandth |
| `CLOCK_MONOTONIC_RAW` | It stops in a suspend |
| **`CLOCK_MONOTONIC_RAW`, plus the most that `CLOCK_BOOTTIME` has been seen ahead of `CLOCK_MONOTONIC`** | Three readings instead of one. No timer runs on it, so alarms are set an eighth early on `CLOCK_BOOTTIME`, and again when they fire |

The tests feed it made-up readings. No run has slewed a real clock.

## The data port

| sending | 64 bytes | 1,500 bytes | imix |
| --- | --- | --- | --- |
| `sendmmsg` (commit 79fb31d), two runs | 365k, 449k | 348k, 368k | 363k, 467k |
| with runs of one size as one UDP GSO message (commit 626ec3a) | 694k | 695k | 544k |

These are packets a second through one flooded server, from `socket_bench`, whose senders gained GSO in the same commit. In a profile of the first row, 94% of the
server's time was in the kernel. UDP GRO on receive was not built: the kernel then counts a dropped
bundle as one drop, which would spoil the count of packets lost to a full socket.

Against the bare forwarder, imix then stayed low (91%, 84% and 77% in three runs) although only 4% of the server's time was outside the
kernel. The difference between the two was epoll: while it watches a socket, every packet queued to it and every packet freed after
sending runs its callback under one lock. Sending from a second socket would halve that, but changes the source port. Instead a server that
ends its turn with a full batch takes the socket out of epoll until it has caught up (commit 13067eb). The next run gave 97%; the machine's
load had also fallen from about 27 to 15, and the two effects were not separated.

## Faults without root

| need | options | choice |
| --- | --- | --- |
| cut links | nftables needs root; a proxy between each pair adds a hop and a process that can stall; a command to each node misses one that is paused | a bit matrix in shared memory, checked by sender and receiver |
| share that memory | writing to a mapped file can wait for the disk, and nodes write their gauges in every round | a `memfd`, which commands reach through `/proc` |
| keep a dead node's ports | passing it listening sockets would make a dead node accept connections | the keeper holds a bound TCP socket that never listens, and a UDP socket connected to itself |
| leave no process behind | a list of process ids goes stale, and a killed `up` cleans nothing | nodes are children of a keeper with `PR_SET_PDEATHSIG`, and the keeper ends when `up`'s socket closes early |

## The bounds of a control port

A control message that is malformed or not authentic is dropped and counted. A control port keeps at most 256
connections that have not shown the key, and one for each node that has. A node queues at most 16 MiB for one peer. An overloaded node
serves leases and elections first. It queues at most 16,384 slice messages, and drops those that have waited 250 ms.
While datagrams for dead neighbours fill its socket, it sends from another source port, so a dead peer costs only its own messages.
