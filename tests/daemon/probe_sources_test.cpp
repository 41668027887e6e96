#include "daemon/relay/probe_sources.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "net/clock.h"

namespace {

std::atomic<pid_t> last_lister = 0;  // NOLINT(cppcoreguidelines-avoid-non-const-global-variables)

}  // namespace

extern "C" int getifaddrs(struct ifaddrs** list) {
  last_lister = gettid();
  return reinterpret_cast<decltype(&getifaddrs)>(dlsym(RTLD_NEXT, "getifaddrs"))(list);
}

namespace tidegate {
namespace {

TEST(ProbeSources, AreListedOnAnotherThread) {
  last_lister = 0;
  ProbeSources sources;
  const Endpoint to = Endpoint::loopback(9);
  EXPECT_TRUE(sources.next(local_now(), to).value_or(Endpoint{}).has_host_of(to));
  for (const Instant end = local_now() + 20s; last_lister == 0 && local_now() < end;)
    std::this_thread::sleep_for(1ms);
  EXPECT_NE(last_lister, 0);
  EXPECT_NE(last_lister, gettid());
}

}  // namespace
}  // namespace tidegate
