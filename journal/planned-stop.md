# A stop that loses nothing

**Problem.** SIGTERM ended forwarding at once, and routers went on sending until their next health check.

| option | verdict |
| --- | --- |
| A fixed wait after failing `/readyz` | Slows every stop, an idle one too |
| Cordon through the log | Needs a majority, and outlasts the restart |
| Wait for 1 s without a packet, and 5 s at most | Chosen. 5 s covers three failed checks a second apart |

A server that drops everything anyway does not wait. A handover does not either, as its traffic is meant to stay. `cluster fault stop` sends two signals: a local cluster has no router, and scenarios time their stops. `tidegate_leave()` keeps its meaning, since programs call it in every turn of their loop, which would count as a second signal.

BIRD has no health checks. A follower could add and remove the anycast address, but the relay sends from that address, so it would stop forwarding with the route. It switches a static protocol instead, and repeats its order, so that it holds no state that a restart of BIRD could void.

**Measured** by `tests/network/test_bird.py`, which restarts three relays in turn under about 450 packets a second: before the change 49 of 2,079 packets were lost, and after it none of 3,602.
