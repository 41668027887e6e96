# Under `stop`, a fleet without its control network withdraws all its routes

**Open.** A server that can prove nothing forwards nothing, and is not ready. It cannot tell whether it alone is cut off, when its routes should go, or all are, when that
helps nobody. Every other [outage policy](../../docs/outages.md#a-standing-policy) keeps the routes.

**Test.** `StandingPolicy.KnownIssueUnderStop*`.
