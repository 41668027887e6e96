# A read that timed out spoke of a saved change

**Found by** the tester of the clients' record (a model).

**How it showed.** A `GET /v1/usage` that took too long answered that a change may or may not have been saved.

**Cause.** All routes shared one message.

**Fix.** Reads leave that out.

**Test.** `HttpServer.AnswersForAHandlerThatIsLateOrThrows`.

**Cost.** None.
