# idle-connections-lock-out

**Showed.** 64 silent connections made a healthy server's `/readyz` answer 429, and 1,024 shut operators out of a replica.

**Cause.** At the limit the newcomer was refused, whoever held the places.

**Fix.** `http/places` closes the oldest connection of the most numerous kind: waiting strangers, strangers in a call, or idle connections that showed a token. A call with a token never gives way.
The same happens when descriptors run out. One queue by last use would let busy strangers push out a newcomer before its request is read, and strangers always first would let idle operators' connections leave one place for all newcomers.

**Tests.** `HttpPlaces.*`. They replace `TurnsAwayConnectionsPastTheLimit`, which asked for the lock-out; `OnlyCallsWithATokenTurnANewcomerAway` keeps its check of the 429.

**Cost.** At the limit an idle connection may be closed before its 30 s. A call takes a lock twice more.

**Review.** Silent and busy floods cost a health port's probes 0.4 s at most. But 2,000 strangers who kept calling the API left a newcomer in the listener's queue for over 5 s:
one connection was accepted for each turn of all the busy ones. A turn now takes up to a thirty-second of the places, and the slowest of 12 probes took 0.55 s. `HttpServer.ANewcomerDoesNotWaitATurn*` failed before.

**Review.** A flood that opened as many connections as a port has places, within one caller's handshake, displaced that caller, on HTTP and control ports alike. Now a host that holds over an eighth of a kind loses its own first (`net/crowd.h`).
Always choosing the busiest host would let idle connections from many hosts push out a router that probes twice at once. `HttpPlaces.AFloodFromOtherHosts*` and `Greeting.AFloodFromAnotherHost*` fail without the rule.
Each displacement now counts the hosts of up to 1,024 connections. The control port uses the same rule.

**Eight hosts.** A flood from eight hosts stayed within the eighth, and displaced a caller. Of the oldest eighth, the connection whose host holds the most now goes. `HttpPlaces.AFloodFromManyHosts*` and `Crowd.ACallerOutlasts*` failed before.
A first fix took from the busiest host whenever the oldest connection was under 2 s old. An independent tester showed that a slow flood from 70 hosts then failed half the checks of a router that makes two at once: `HttpPlaces.ASlowFlood*`.

**Left.** With a host for each place, or from the caller's own, a flood's connections differ from the caller's in nothing but age: `HttpPlaces.KnownIssue*`. Sparing every young connection would leave newcomers behind the flood in the listener's queue, which is the first lock-out again.
