# A data plane's child process kept the library's health port

**How it showed.** An independent tester had a data plane start a child process and then exit. While the child lived, `/readyz` hung and the next `tidegate_open()` failed with "Address already in use". 0.2.0 did too.

**Cause.** Asio opens and accepts sockets without close-on-exec.

**Fix.** The HTTP server opens and accepts them itself, with `SOCK_CLOEXEC`.

**Test.** `HttpServer.LeavesNoSocketToAChildProcess`.
