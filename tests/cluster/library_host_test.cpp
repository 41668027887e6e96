// The library neither stalls nor ends the process that embeds it.
#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "cluster/embedded_server.h"
#include "support/few_descriptors.h"
#include "support/stuck_output.h"

namespace tidegate {
namespace {

class LibraryHost : public ByHand {
 protected:
  void SetUp() override { ASSERT_EQ(run_tidegate(command("init", "a0")).exit_code, 0); }

  // Opening and leaving both log.
  void run_a_server() const {
    const EmbeddedServer server(config, {});
    if (server.get() == nullptr) _exit(1);
    server.serve();
    tidegate_leave(server.get());
    server.serve();
  }

  [[noreturn]] void run_with_stuck_output(bool closed) const {
    alarm(30);
    std::fflush(stdout);
    const int reader = make_stuck(STDOUT_FILENO);
    if (closed) close(reader);
    std::signal(SIGPIPE, SIG_DFL);
    run_a_server();
    std::fflush(stdout);  // As exit() does.
    _exit(0);
  }
};

TEST_F(LibraryHost, IsNotStalledByAnOutputThatNobodyReads) {
  EXPECT_EXIT(run_with_stuck_output(/*closed=*/false), testing::ExitedWithCode(0), "");
}

TEST_F(LibraryHost, GetsNoSignalFromAnOutputThatIsClosed) {
  EXPECT_EXIT(run_with_stuck_output(/*closed=*/true), testing::ExitedWithCode(0), "");
}

TEST_F(LibraryHost, GetsTheLinesInItsOwnLogger) {
  std::ostringstream lines;
  const std::shared_ptr<spdlog::logger> usual = spdlog::default_logger();
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("host", std::make_shared<spdlog::sinks::ostream_sink_mt>(lines)));
  run_a_server();
  spdlog::set_default_logger(usual);
  EXPECT_THAT(lines.str(), testing::ContainsRegex("started: .*stopping: "));
}

TEST_F(LibraryHost, MayChangeItsDirectoryAfterOpeningARelativePath) {
  const auto serve_elsewhere = [&] {
    std::ostringstream lines;
    spdlog::set_default_logger(
        std::make_shared<spdlog::logger>("host", std::make_shared<spdlog::sinks::ostream_sink_mt>(lines)));
    const std::filesystem::path file = config;
    std::filesystem::current_path(file.parent_path());
    {
      const EmbeddedServer server(file.filename(), {});
      if (server.get() == nullptr) _exit(1);
      std::filesystem::current_path("/proc");
      const auto end = std::chrono::steady_clock::now() + 2s;  // It reads the key file again by then.
      while (std::chrono::steady_clock::now() < end) server.serve();
    }
    std::fputs(lines.str().c_str(), stderr);
    _exit(0);
  };
  EXPECT_EXIT(serve_elsewhere(), testing::ExitedWithCode(0),
              testing::Not(testing::HasSubstr("No such file")));
}

TEST_F(LibraryHost, GetsAnErrorWheneverDescriptorsRunOut) {
  run_a_server();  // So that the sanitizers, which need descriptors to check a new type, have seen most.
  for (int spare = 0;; ++spare) {
    ASSERT_LT(spare, 100);
    const FewDescriptors few(spare);
    if (EmbeddedServer(config, {}).get() != nullptr) break;
  }
}

}  // namespace
}  // namespace tidegate
