# A whole URL as a request's target got 404

**Fixed.** `GET http://host/readyz` got 404, and a request after an empty line got 400, so a health checker that sends either would take every server out of service. RFC 9112 has a server accept both.

Beast hands over the target as it came and skips nothing. `parse_target` now drops the scheme and host. `RequestReader` skips empty lines, which count towards the header's limit so that they cannot go on for ever.

**Tests.** `HttpServer.TakesAWholeUrlAsTheTarget` and `HttpServer.SkipsEmptyLines*`.
