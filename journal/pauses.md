# A pause between admitting a packet and sending it

## The problem

A server admits a batch while it holds a lease, and then hands it to the kernel. If the process is frozen between the
two, the batch leaves when it wakes: perhaps after the lease has ended and the owner has given the share to another
server. One batch of 64 full-size packets is 7.7% of a second of a 10 Mbps cap, and strict mode allows 1%.

## Options

| option | result |
| --- | --- |
| Read the clock just before the system call. | It narrows the gap, but a signal is often delivered right there. 8 of 3,000 pauses sent a packet after its deadline. |
| Send one packet a call, and budget for one late packet from each server. | Not built. One packet from each of 96 servers is 11.5% of a 10 Mbps cap. |
| Spoil the batch in a `SIGCONT` handler. | Not built. It misses a cgroup freeze, a debugger, a suspend and plain starvation, none of which sends `SIGCONT`. |
| `SO_TXTIME` with a deadline. | Not built. It needs the `etf` queueing discipline, and so root. |
| **Spoil the batch in the handler of a timer that is set for the deadline.** | 0 of 3,000 pauses sent a late packet. |

The two figures come from one throwaway program at commit 626ec3a. A child sent single packets without a break, each with a
10 ms deadline, and its parent stopped it for 15 ms at random moments. The sink compared the kernel's receive timestamp with
the deadline. The machine had 32 cores and a load of about 70.

## Why the timer works

The kernel delivers a pending signal before it returns to user code. So whatever froze the thread, if it wakes after the
deadline, the handler runs first. It sets the first message's `msg_iovlen` above `IOV_MAX`, and `sendmmsg` fails without
sending anything. The timer is on `CLOCK_BOOTTIME` and absolute, so neither a suspend nor a pause just before
`timer_settime` moves it.

Setting a timer for each batch would add a system call to each. An alarm that is *earlier* than the deadline does as well,
as its handler sets the next one. The deadline is the end of the lease, so a busy server sets the timer about three times a
second.

`FrozenSenderTest` single-steps a sender to the `syscall` instruction, holds it there past the deadline, and expects nothing to
arrive.

## What it does not cover

A thread that loses its processor inside `sendmmsg`, or a virtual machine that is frozen there, still sends the rest of that
batch. `Policer::sent` then books it at the time at which it left, so the server itself sends that much less in the same second.

Packets that wait in the socket through a pause need nothing special. They have not been admitted, and are policed at the
time at which they are read.

## A wrong turn

The first run showed 10 late packets in 1,000 pauses *with* the timer. The measuring program took the deadline that it
wrote into the packet before the one that it gave the sender, so a pause between its two clock reads made an honest packet look late.
