// The sanitizers have an operator new of their own, which must not be mixed with this one.
#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__) && !defined(__clang__)

#include <atomic>
#include <cstdlib>
#include <new>

#include "http/server_fixture.h"

namespace {

std::atomic<int> allocations_until_failure = 0;
thread_local bool spared = false;

}  // namespace

void* operator new(std::size_t size) {
  if (!spared && allocations_until_failure > 0 && --allocations_until_failure == 0) throw std::bad_alloc();
  if (void* const block = std::malloc(size)) return block;
  throw std::bad_alloc();
}
[[gnu::noinline]] void operator delete(void* block) noexcept { std::free(block); }
[[gnu::noinline]] void operator delete(void* block, std::size_t /*size*/) noexcept { std::free(block); }

namespace tidegate::http {
namespace {

TEST_F(HttpServer, AFailedAllocationEndsOneConnectionAtMost) {
  spared = true;
  options.threads = 2;
  router.add({.method = "PUT",
              .pattern = "/slow",
              .access = Access::kWrite,
              .handler = [](const Request& request, const Reply& reply) { reply({.body = request.body}); },
              .timeout = 200ms,
              .slow = true});
  start();
  int failures = 0;
  for (bool failed = true; failed;) {
    allocations_until_failure = ++failures;
    std::ignore = send_raw(
        "PUT /slow HTTP/1.1\r\nAuthorization: Bearer pen\r\nConnection: close\r\nContent-Length: 20\r\n\r\n"
        "twenty bytes of body");
    failed = allocations_until_failure.exchange(0) <= 0;
    ASSERT_EQ(send(put("pen")).value().status, 200) << "after allocation " << failures;
  }
  EXPECT_GT(failures, 10);
}

}  // namespace
}  // namespace tidegate::http

#endif
