# revoked-secret-stays-valid

**Showed.** A node had no descriptor just as its token or key file changed. It never read the file again, so a removed token or key kept working. A write whose token was removed while its body came succeeded.

**Cause.** `WatchedFile::changed()` used up the change before its caller had read the file. Tokens, cluster keys and certificates each had their own failure path. A token was checked only with the headers.

**Fix.** `WatchedFile::follow()` does the loading for all three, repeats it until it works, and reports a failure once. A session checks the token again after the body.

**Tests.** `TokenStore.ReadsAFileAgainThatItCouldNotRead`, `HttpServer.LoadsARenewedCertificateThatItCouldNotReadAtFirst`, `HttpServer.RefusesAWriteWhoseTokenIsRevokedWhileItsBodyComes`.

**Cost.** While a file is bad, each call (tokens) or connection (certificate) reads it. A call with a body looks its token up twice.
