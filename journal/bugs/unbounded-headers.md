# unbounded-headers

**Showed.** Header lines sent in pieces passed the 16 KiB limit on the API and on health ports, with no token. 60 MB took a node to 1.1 GB.

**Cause.** Beast 1.81 applies `header_limit` only to bytes that it has yet to consume, and consumes whole fields as they come. It also left the request line out of the count,
and bounds neither chunk extensions nor trailers. An exception from a completion handler ended the process, and one in the accepting coroutine ended accepting for good.

**Fix.** `http/request_reader` feeds the parser itself and never offers more than the limit has left. Extensions together, and trailers, have the same limit.
The server's threads catch what handlers throw, and accepting starts anew if its handler was lost.

The fuzzer then found that a last chunk which comes byte by byte fails an assertion in Beast, in builds that keep those. The reader now waits for five bytes.

**Tests.** `HttpPieces.*`, `HttpServer.AFailedAllocationEndsOneConnectionAtMost` (fails each allocation of a call in turn), and the fuzz target `http_request`.

**Cost.** The request line now counts towards the 16 KiB, and trailers get 16 KiB where the buffer allowed 64. A connection stays with one of the API's two threads. Speed was not measured.

**Tried.** A flag that each step of accepting clears when it throws missed Asio's own allocations, which destroy a handler without running it. The handlers now carry a token instead.
With a strand for each connection the test crashed in a third of its runs, inside Asio, where a failed allocation leaves a strand or its executor half made. Each thread now has an `io_context` of its own.

**Review.** Headers, extensions, trailers and bodies were tried at their limits and one byte past them, on both ports, whole and in pieces, under 1 GiB of memory. Each got its 200 or its refusal.
The test of failed allocations passed 7,000 of 7,000 runs, and aborts without the catch. The others fail without their limits.
