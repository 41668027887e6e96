# Commands took a gateway's answer for tidegate's

**How it showed.** An independent tester put nginx before a replica, and had it answer late calls by `error_page`. `group delete` exited with 1 though the group was gone, and `backup FILE` replaced a good backup with a maintenance page and exited with 0. 0.2.0 did the same.

**Cause.** Any JSON with an error code passed for a replica's, a stranger's answer under 500 was final on a first attempt, and a download was not looked at.

**Fix.** An error is a replica's only with one of its codes and, for 503, `Retry-After`. A write that gets any other answer without a version is tried again, and ends with 3, "may or may not be saved". A backup must pass its checksum and an export must begin with its header, before either is written.

**Tests.** `ApiClient.SoItDoesAnyOtherAnswerOfAGateway` and `Slips.AGatewaysPage*`.

**Review.** An independent tester found that a gateway's JSON still ended a command with 1 after a saved write: in an import's progress, in a fleet command's polls, or with a `version` that was no number. And the fix had made a plain 413 a repeated, uncertain write.
Those answers are now passed over, a gateway's 401, 403 and 413 deny only their own attempt, and a dry run is never said to be saved. `ApiClient.DoesNotRepeatAWriteThatAGateway*` and `Slips.AGatewaysAnswerToALater*`; the import's case has only the tester's run.

**Cost.** A write that a gateway refuses in another way takes the whole `--timeout` and exits with 3.

**A 403 after the write.** A model that listed the known bugs pointed out that a filter of answers sends 403 after passing a write on. A stranger's 403 to a write now ends with 3, "may or may not be saved", and a first attempt that gets one is still not repeated (`ApiClient.DoesNotRepeatAWriteThatAGateway*`).

**An exact copy of a refusal** was still believed. Every answer now gives the call's `Idempotency-Key` back. If a refusal of a write lacks it, the client asks `/healthz` on the same path, and takes the refusal for a stranger's if that answer has the key (`ApiClient.AGatewaysCopy*`).
A gateway may drop that header, so the command asks for the key in the body too, with `Prefer: key-in-body` (`test_a_copied_refusal_*`). Other callers get the bodies of 0.4.0, whose schema allows no more fields.
Since 0.6.0 the question to `/healthz` is gone, and no refusal without the key is believed (`ApiClient.ARefusalWithout*`). So a true refusal by 0.4.0 ends with 3. A gateway that forges the header too cannot be told from a replica, as it holds the token and sees all.
