// A node that cannot get what it needs to start says so and exits with 1. It neither aborts nor hangs.
#include <gmock/gmock.h>

#include "cluster/by_hand.h"
#include "support/preload.h"

namespace tidegate {
namespace {

class ShortStart : public ByHand {
 protected:
  void SetUp() override { ASSERT_EQ(run_tidegate(command("init", "a0")).exit_code, 0); }

  void use_threads(int count) const {
    std::string text = read_small_file(config).value();
    text.insert(1, fmt::format(R"("threads": {},)", count));
    ASSERT_TRUE(write_private_file(config, text).ok());
  }

  // Starts the node with ever more threads and timers, until it runs.
  void expect_errors_until_it_runs(const char* role, const char* id) const {
    const Preload preload;
    for (int count = 0; count < 200; ++count) {
      // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread runs.
      setenv("THREADS_AND_TIMERS", std::to_string(count).c_str(), 1);
      Program program(command(role, id));
      if (program.prints("started: ")) program.signal(SIGTERM);
      const Program::Outcome outcome = program.finish();
      if (outcome.exit_code == 0 && count > 0) return;
      ASSERT_EQ(outcome.exit_code, 1) << count << ": " << outcome.output;
      EXPECT_THAT(outcome.output, testing::HasSubstr("tidegate: "));
    }
    FAIL() << "it never ran";
  }
};

TEST_F(ShortStart, OfThreadsInAnAllocator) { expect_errors_until_it_runs("allocator", "a0"); }

TEST_F(ShortStart, OfThreadsOrTimersInAServer) {
  expect_errors_until_it_runs("server", "s0");
  use_threads(2);
  expect_errors_until_it_runs("server", "s0");
}

}  // namespace
}  // namespace tidegate
