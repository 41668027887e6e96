#include <filesystem>

#include "cluster/by_hand.h"

namespace tidegate {
namespace {

TEST_F(ByHand, AnOldDiskThatIsTrustedNeverNumbersAChangeAsTheServersAlreadyHaveOne) {
  const auto disk = scratch.path() / "disks" / "a0";
  const auto old_disk = scratch.path() / "old";
  std::uint64_t cap = 10'000'000;  // Each write has another, so that it is a change.
  const auto run_allocator = [&](const std::vector<std::string>& words, int changes) {
    Program allocator(words);
    std::uint64_t version = 0;
    for (int i = 0; i < changes; ++i) version = api(30s).put_group(group_with_cap(Rate{++cap})).value();
    EXPECT_TRUE(sink.gets_packet_via(ports[3]));
    const Program::Outcome rollout =
        run_tidegate({"rollout", std::to_string(version), "--wait", "--endpoint", "http://" + ports[1],
                      "--token-file", scratch.path() / "tokens"});
    EXPECT_EQ(rollout.exit_code, 0) << rollout.output;
    allocator.signal(SIGTERM);
    EXPECT_EQ(allocator.finish().exit_code, 0);
    return version;
  };
  std::vector<std::string> words = command("allocator", "a0");
  ASSERT_EQ(run_tidegate(command("init", "a0")).exit_code, 0);
  const Program server(command("server", "s0"));

  run_allocator(words, 1);
  std::filesystem::copy(disk, old_disk, std::filesystem::copy_options::recursive);
  const std::uint64_t lost = run_allocator(words, 10);
  std::filesystem::remove_all(disk);
  std::filesystem::rename(old_disk, disk);

  words.emplace_back("--trust-disk");
  EXPECT_GT(run_allocator(words, 2), lost);
}

}  // namespace
}  // namespace tidegate
