# Commands took a gateway's answer for tidegate's

**How it showed.** An independent tester put nginx before a replica, and had it answer late calls by `error_page`. `group delete` exited with 1 though the group was gone, and `backup FILE` replaced a good backup with a maintenance page and exited with 0. 0.2.0 did the same.

**Cause.** Any JSON with an error code passed for a replica's, a stranger's answer under 500 was final on a first attempt, and a download was not looked at.

**Fix.** An error is a replica's only with one of its codes and, for 503, `Retry-After`. A write that gets any other answer without a version is tried again, and ends with 3, "may or may not be saved". A backup must pass its checksum and an export must begin with its header, before either is written.

**Tests.** `ApiClient.SoItDoesAnyOtherAnswerOfAGateway` and `Slips.AGatewaysPage*`.

**Cost.** A write that a gateway refuses outright, as for its size, takes the whole `--timeout` and exits with 3. A gateway that copies a replica's error exactly is still believed. A header of tidegate's own was not chosen, as the commands must work with 0.2.0 during an upgrade.
