#include "daemon/process.h"

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>

#include "base/check.h"
#include "support/stuck_output.h"
#include "wire/envelope.pb.h"

namespace tidegate {
namespace {

// Each runs in a child, as a Process takes over the signals and the log.
void log_into_a_pipe_that_nobody_reads() {
  alarm(60);
  make_stuck(STDERR_FILENO);
  EventLoop loop;
  const Process process(loop, allocator_id(0), nullptr);
  for (int line = 0; line < 100'000; ++line) spdlog::info("line {}", line);
  _exit(0);
}

void end_with_a_stuck_log() {
  alarm(20);
  make_stuck(STDERR_FILENO);
  {
    EventLoop loop;
    const Process process(loop, allocator_id(0), nullptr);
    spdlog::info("before");
    wire::Question::Holder question;
    question.set_name("\xff");
    std::ignore = question.SerializeAsString();  // Protobuf complains.
  }
  spdlog::info("after");
  std::exit(0);  // NOLINT(concurrency-mt-unsafe): as main() does.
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

TEST(ProcessDeathTest, ALogThatIsStuckStallsNoLibraryAndNoExit) {
  EXPECT_EXIT(end_with_a_stuck_log(), testing::ExitedWithCode(0), "");
}

TEST(ProcessDeathTest, ALogThatIsStuckStallsNoCrash) {
  EXPECT_EXIT((alarm(20), make_stuck(STDERR_FILENO), check(false, "it holds")),
              testing::KilledBySignal(SIGABRT), "");
}

TEST(ProcessDeathTest, TheLastLinesAreWritten) {
  EXPECT_EXIT(log_before_and_after_the_end(), testing::ExitedWithCode(0),
              "a0 info: before\n.*a0 info: after");
}

}  // namespace
}  // namespace tidegate
