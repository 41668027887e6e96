# A second in which a server lost its disk was called complete

**Found by** the tester who checked clients' records (a model).

**How it showed.** A server crashed and started on an empty disk within one second. `/v1/rates` lacked its 5.3 Mbps, and named nothing as missing.

**Cause.** The second in which a log begins passed for a whole one.

**Fix.** A server answers "not recorded" for its log's first second.

**Tests.** `Rates.ASecondInWhichAServerLostItsDisk*`.

**Cost.** A new server is named as missing in the second of its first start.
