# revoked-secret-stays-valid

**Showed.** A node had no descriptor just as its token or key file changed. It never read the file again, so a removed token or key kept working. A write whose token was removed while its body came succeeded.

**Cause.** `WatchedFile::changed()` used up the change before its caller had read the file. Tokens, cluster keys and certificates each had their own failure path. A token was checked only with the headers.

**Fix.** `WatchedFile::follow()` does the loading for all three, repeats it until it works, and reports a failure once. A session checks the token again after the body.

**Tests.** `TokenStore.ReadsAFileAgainThatItCouldNotRead`, `HttpServer.LoadsARenewedCertificateThatItCouldNotReadAtFirst`, `HttpServer.RefusesAWriteWhoseTokenIsRevokedWhileItsBodyComes`.

**Cost.** While a file is bad, each call (tokens) or connection (certificate) reads it. A call with a body looks its token up twice.

**Review.** Under `ulimit -n 1024`, 1,100 silent connections took every descriptor, so the token file could not be read and a revoked token worked for as long as they stayed.
A port now takes at most a quarter of the limit, and that token gets 401. `HttpPlaces.StrangersLeaveDescriptorsForOtherWork` failed before. The earlier tests fail without their fixes.
