# An independent check of networks, outage policies and keys

The checker was a model that wrote none of this code. It worked for about an hour, with real processes: three allocators
and up to five servers, each in its own network namespace and folder. Packets were counted outside the servers, by the
kernel's time, and compared with the caps and the bills. Most runs had a cap of 2 Mbps, and none a full one above 30.

The machine's load was 35 to 165, and steal was 15% where it was read. So this says nothing about milliseconds or floors. It
began on the first commit with keys, just after `1b4723e1`. The rows marked * were run again on `d5c4beed`.

## What held

| tried | result |
| --- | --- |
| * The real 0.5.0, with two relays and two routers, rolled forwards, back and forwards under traffic and writes. Then `upgrade finish`, own keys and a rotation | In three runs no second passed the cap, none of 582 writes failed or was lost, and bills were exact to the byte, with no gap |
| Outages in a mixed region, nodes that missed `finish`, a straggler of 0.5.0, and adding the second network afterwards | No leak. The straggler exited and said why |
| * Either network cut, in one direction or both, flapping, and in turn. Starts without an address | No server paused for longer than the starved sender did, and writes were saved. Where the networks failed in opposite directions between two nodes, `--wait` timed out, as the manual allows |
| * `stop` and `keep-slices` with no network, no daemon or a frozen one, and on old disks | Blocks held, `stop` never passed the cap, and no withdrawn policy came back. `keep-slices` passed 1.94 times the cap at most |
| The other policies likewise, with both directions and IP families, ceilings, boosts, suspensions and a damaged `table.record` | As the manual says. What the kernel passed alone was billed to the byte |
| * Key files that were missing, swapped, cut, or another region's. Revoking, removing and adding again | No leak |
| 116,000 captured control frames, searched for names and addresses. Their datagrams replayed, also at restarted servers and at 20,000 a second | Nothing in clear, and no effect. Reading the code showed no repeated nonce, and no message that a server can send in another's name beyond those in [the manual](../docs/keys.md#a-stolen-server) |
| Each of a router's 21 threads held still for 4 s | The standby took over from the control thread and from both for packets. Caps and bills were exact. With the health port's thread held, `/readyz` gave no answer, and traffic went on |
| `memif` in both roles, against a peer written for this check: jumbo frames, tiny rings and buffers, a stalled reader, a peer that leaves | No frame was wrong or repeated, and bills were exact |
| `tidegate-frr` with a stand-in for `vtysh`, through ten outages | It withdrew no route |

## What broke

| find | now |
| --- | --- |
| `keep-slices` left a server only cap ÷ N of a full cap that a second server also used, as such a cap has no slices | Mended: it keeps 0.85 to 0.96 of the cap, where it had 0.24. Two runs beside three other regions kept 0.56 and 0.68 |
| Writes failed for good if the first network dropped only TCP, or only long packets | Mended |
| A server with its own key that heard only peers [missed changes and its own removal](bugs/own-key-keeps-an-old-table.md) | Mended at the second try, given two peers |
| A server that knew its key to be revoked followed its old policy and table again, if it restarted or its standby took over while it was cut off | Mended in `c35fd838`. Run again on the author's build of that fix, with a relay and a router |
| `fleet revoke` took a mistyped name, and nothing named a wrong key | Mended |
| The manual did not say that a recovery from images undoes revocations | It does now |

Not tried: systemd, FRR itself, a real reboot, VPP, delay on the control networks, concentrators, and a node that lies.
