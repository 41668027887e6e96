# Rates showed a paused server forwarding

**Found by** the tester who checked a record of requests against the promises (a model). 0.4.0 has it too.

**How it showed.** Listings that called themselves complete gave 11 Mbps under a strict cap of 10, in the seconds of a server's pause.

**Cause.** What it had forwarded before the pause is spread evenly over the pause's seconds.

**Fix.** A listing names that server as missing for those seconds. Events still use its drops. `explain` already called them `averaged`.

**Test.** `Rates.AListingAlsoNamesAServerThatStoodStill`.
