#include "daemon/process.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>

namespace tidegate {
namespace {

// Each runs in a child, as a Process takes over the signals and the log.
void log_into_a_pipe_that_nobody_reads() {
  alarm(60);
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0 || dup2(ends[1], STDERR_FILENO) < 0) _exit(1);
  EventLoop loop;
  const Process process(loop, allocator_id(0), nullptr);
  for (int line = 0; line < 100'000; ++line) spdlog::info("line {}", line);
  _exit(0);
}

void log_before_and_after_the_end() {
  {
    EventLoop loop;
    const Process process(loop, allocator_id(0), nullptr);
    spdlog::info("before");
  }
  spdlog::info("after");
  _exit(0);
}

TEST(ProcessDeathTest, ALogThatIsStuckStallsNobody) {
  EXPECT_EXIT(log_into_a_pipe_that_nobody_reads(), testing::ExitedWithCode(0), "");
}

TEST(ProcessDeathTest, TheLastLinesAreWritten) {
  EXPECT_EXIT(log_before_and_after_the_end(), testing::ExitedWithCode(0),
              "a0 info: before\n.*a0 info: after");
}

}  // namespace
}  // namespace tidegate
