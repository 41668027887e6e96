# Keys and encryption

## The problem

Control traffic was in the clear, and every router held the one key. Whoever took a hypervisor could pose as an allocator.
[The manual](../docs/keys.md) says what a theft allows now. All timings are from one core of a busy 2.8 GHz Xeon.

## A secret for each pair

A [reminder](stopped-clocks.md) goes to a server that is paused, from any peer, perhaps to the whole roster within
milliseconds. The receiver cannot shake hands, and no allocator may be in reach. That ruled out most of the usual designs.

| option | verdict |
| --- | --- |
| DTLS, or Noise with certificates | Not built: no message reaches a paused peer. X25519 took 62 µs and checking a certificate 92 µs, so a collector would stall for 0.15 s on 1,000 peers as an outage begins. The library does not link OpenSSL |
| Tickets from the allocators, as in Kerberos | Not built: servers need each other when the allocators are gone |
| Public keys in the roster | Not built: a server that has no table could not borrow one |
| Blom's scheme | Not built: enough thefts open every pair, and one flaw in a hypervisor yields many |
| Tickets for every number in each key | Not built: 87 KB for each server, however small the region |
| **Tickets for the lower numbers only** | Chosen. The keys of 1,024 servers take 11 MB and 0.56 s to make. Only a name that was revoked gets the full 87 KB |

The allocators share the cluster key. Keys of their own would stop nothing, as one allocator can grant every cap.

A serial goes by the date, not by a count. With a count, a region that is made anew under the same cluster key could not
revoke a key of a higher serial.

## Replays

A window needs an order among a sender's restarts, and a server has neither a disk nor a clock to trust. So each pair of
processes trades random nonces. That costs an allocator 7 to 9 µs for each server, or under 40 ms for 4,096, and the first
message one round trip. After a restart, a peer's messages are lost for a round trip and a half.

Reminders are the exception, and are refused only within one process. Their detector already allowed for copies.

## The cipher

Nanoseconds to seal, in a loop:

| bytes | SipHash, as before | libsodium's ChaCha20-Poly1305 | its AES-GCM | OpenSSL's ChaCha20-Poly1305 |
| --- | --- | --- | --- | --- |
| 40 | 47 | 500 | 255 | 688 |
| 70 | 64 | 821 | 314 | 805 |
| 200 | 159 | 939 | 443 | 1,360 |
| 1,000 | 631 | 1,995 | 1,294 | 1,151 |
| 65,536 | 38,800 | 75,300 | 68,200 | 18,400 |

libsodium's AES-GCM needs AES-NI, so two nodes would have to agree on it. ChaCha20 runs everywhere. With the lock, the
window and 1,000 peers in turn, a datagram of 70 bytes takes 0.97 µs to seal and as long to open, against 0.15 µs before.
One of 1,000 bytes takes 2.5 and 2.8 µs, against 0.7. It is 13 bytes longer. The simulator still charges the old length.

## The cost in a region

`1b4723e1` and `81eef045` ran alternately on 32 quiet cores. Each run was `scripts/bench peak --seconds 8 --seed 58041`,
then `cluster up --servers 256`, and then a restart of all allocators. The servers had the cluster key, so nothing was
signed.

| | in the clear | sealed |
| --- | --- | --- |
| CPU seconds of the allocators | 24.6, 25.4, 26.0 | 25.7, 27.5, 27.6 |
| CPU seconds of the servers | 120.6, 123.5, 124.5 | 119.0, 127.3, 128.4 |
| Control traffic, MB/s | 13.6, 15.9, 16.4 | 14.5, 16.9, 17.7 |
| Shortfall, % | 0.72, 0.19, 0.17 | **1.97, 0.25, 0.20** |
| Start, s | 1.58, 1.41, 1.40 | 1.50, 1.49, 1.53 |
| From the allocators' start to a healthy region, s | 0.53, 0.52, 0.50 | **0.60, 0.57, 0.59** |

In the first pair the host kept the processors waiting for 52 and 42 s, and both runs broke a promise. Which one was not
recorded. The rejoin is 50 to 80 ms slower, though it was polled only every 50 ms. Its cause was not traced. No real region
of over 256 servers was timed.

## What a server could say

Knowing the sender was not enough. Going through each message found these:

| a server could | now |
| --- | --- |
| Send any peer a delta, unasked, and so lift every cap | It needs an allocator's signature |
| Lend any peer a table | Only to one that no allocator serves, and which is starting or is behind two peers |
| End every node by stamping a higher level, or a leader of another history | Only an allocator's stamp does |
| Give a proof of pledges for 71 minutes | For 900 ms |
| Wipe another server's reserve, add to a book's list of regions, or say where a third node has moved | Refused |
| Nest parcels or passengers until the stack ended | Refused |
| Keep itself in the roster by staying in touch | `fleet revoke` |

Signing each delta as it is applied would cost every write 37 µs, and a restart seconds. So an allocator signs the digests
of each message that it sends, once for all servers, and only for those with keys of their own. A lent table cannot be
signed, as its cuts are the lender's.

These were left, since each rests on believing one server:

- One heartbeat with a high version stops the allocators. Asking for two would weaken the guard against old disks.
- One reminder ends a lease. A server cannot tell by itself that it was not paused.
- One collector's proof gives an even share. Two would double the polls of an outage.

## Wrong guesses

- That a running server need never borrow a table. Under an outage policy it then forwarded for good by its old one, once
  its peers had restarted. Two peers' word now lets it.
- That only an allocator need tell a server of its revocation. A removed server that heard only its peers went on under a
  withdrawn policy. Two peers now suffice. With one peer in reach, both faults remain.
- That a revoked server would be told again. Restarted while cut off, it followed the policy by its stored table. It now
  keeps a file.
- That any message of a leader shows that the allocators serve a server. Reminders also cross a link that is cut one way.
- That the first tests of a false table tested anything. Their chunk had no edition, which no server takes.

The rules on borrowing apply only to servers with keys of their own, which the simulator's do not have. So no storm has
run with them, nor with handshakes.
