// Real processes whose region is created anew, or whose addresses change.
#include <gmock/gmock.h>

#include <filesystem>

#include "cluster/by_hand.h"

namespace tidegate {
namespace {

class NewPlace : public ByHand {
 protected:
  void found() {
    std::filesystem::remove_all(scratch.path() / "disks" / "a0");
    ASSERT_EQ(run_tidegate(command("init", "a0")).exit_code, 0);
    allocator.emplace(command("allocator", "a0"));
    ASSERT_TRUE(api(30s).put_group(group_with_cap(Rate{10'000'000})).ok());
  }

  std::string ask(std::vector<std::string> words) {
    words.insert(words.end(),
                 {"--endpoint", "http://" + ports[1], "--token-file", scratch.path() / "tokens"});
    return run_tidegate(words).output;
  }

  std::optional<Program> allocator;
  std::optional<Program> server;
};

TEST_F(NewPlace, StatusNamesAServerOfTheLostRegionUntilItIsRestarted) {
  found();
  server.emplace(command("server", "s0"));
  ASSERT_TRUE(sink.gets_packet_via(ports[3]));
  allocator.reset();
  found();
  EXPECT_TRUE(wait_until(kPatience, [&] {
    return testing::Value(ask({"status"}), testing::ContainsRegex("another region's history.*: s0"));
  }));
  EXPECT_THAT(ask({"rollout", "2"}), testing::HasSubstr("s0"));

  server.emplace(command("server", "s0"));
  EXPECT_TRUE(wait_until(kPatience, [&] { return ask({"status"}).starts_with("Healthy"); }));
}

TEST_F(NewPlace, NodesAreFoundWhereTheFileNowHasThem) {
  found();
  server.emplace(command("server", "s0"));
  ASSERT_TRUE(sink.gets_packet_via(ports[3]));
  allocator.reset();
  server.reset();

  std::string text = read_small_file(config).value();
  for (const std::string& control : {ports[0], ports[2]})
    text.replace(text.find(control), control.size(), unused_address());
  ASSERT_TRUE(write_private_file(config, text).ok());
  allocator.emplace(command("allocator", "a0"));
  server.emplace(command("server", "s0"));
  EXPECT_TRUE(sink.gets_packet_via(ports[3]));
  EXPECT_TRUE(api(30s).put_group(group_with_cap(Rate{20'000'000})).ok());
}

}  // namespace
}  // namespace tidegate
