# A second restore kept the first one's serial

**How it showed.** The tester of the operator's tools (a model) created a region anew, restored an older backup by mistake, and then the last one. A group that had been made again between the two kept the older serial, so its adopted bytes were listed under a number.

**Cause.** A group that exists kept its serial whenever the backup's was another region's. That guards usage under a serial which this region gave, but this one had come from the first restore.

**Fix.** It is kept only if this region gave it.

**Test.** `Identity.ASecondRestore*`.

**Cost.** What the group forwarded between the two restores stays under the first serial, where `usage --serial` reads it.
