# What a cut-off server dropped never got an event

**Found by** the tester of clients (a model).

**How it showed.** A server lost its control link, and a customer lost 4.4 s of traffic there. No `provider_drops` came, even once the server was back.

**Cause.** The leader looked at each second once.

**Fix.** It remembers up to 300 seconds that lacked a server, and looks at them again, one each second, once that server answers. A condition that was already seen then or later gets no second event.

**Tests.** `Conditions.WhatAServerDroppedUnheard*`.

**Cost.** Twice the questions to the servers while it catches up. A new leader does not know which seconds its predecessor lacked.
