#include "cluster/process.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <fstream>
#include <thread>

namespace tidegate {
namespace {

// Both threads want the one core, until the lesser has had to wait for it.
[[noreturn]] void compete_and_stop() {
  cpu_set_t core;
  CPU_ZERO(&core);
  CPU_SET(sched_getcpu(), &core);
  sched_setaffinity(0, sizeof core, &core);
  const std::thread background([] {
    setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + 1);
    std::this_thread::sleep_for(20ms);
    std::ignore = raise(SIGSTOP);
  });
  for (;;) sched_yield();
}

TEST(CoreWait, LeavesOutBackgroundThreads) {
  if (getpriority(PRIO_PROCESS, 0) == 19) GTEST_SKIP() << "no priority is lower";
  const pid_t child = fork();
  if (child == 0) compete_and_stop();
  waitpid(child, nullptr, WUNTRACED);
  const auto first_threads = [child] {
    std::int64_t running_ns = 0;
    std::int64_t waiting_ns = 0;
    std::ifstream(fmt::format("/proc/{0}/task/{0}/schedstat", child)) >> running_ns >> waiting_ns;
    return waiting_ns;
  };
  const std::int64_t before = first_threads();
  ProcessMeter meter;
  meter.read(child);
  const std::int64_t counted = meter.cpu_wait().count();
  EXPECT_GE(counted, before);
  EXPECT_LE(counted, first_threads());
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

}  // namespace
}  // namespace tidegate
