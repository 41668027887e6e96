# withdrawn-policy-returns-on-sound-disk: a server that had slept through a policy followed it after its withdrawal

**Found by** the tester of zones and outages (a model).

**How it showed.** A server was down while `even-shares` was set and withdrawn. Later it restarted beside an allocator that had missed the withdrawal, and a strict cap carried 122 to 125%.

**Cause.** The record was written only when the policy differed from the last that the server had seen.

**Fix.** It now holds the newest version, whatever changed: see [restart-under-policy-undoes-block](restart-under-policy-undoes-block.md).

**Tests.** `StandingPolicy.NorIfTheServerWasDownForAsLongAsItStood`.

**Cost.** As there.
