// Real processes whose region is created anew, or whose addresses change.
#include <gmock/gmock.h>

#include <filesystem>
#include <nlohmann/json.hpp>
#include <regex>
#include <thread>

#include "cluster/by_hand.h"

namespace tidegate {
namespace {

class NewPlace : public ByHand {
 protected:
  void found_empty() {
    std::filesystem::remove_all(scratch.path() / "disks" / "a0");
    ASSERT_EQ(run_tidegate(command("init", "a0")).exit_code, 0);
    allocator.emplace(command("allocator", "a0"));
  }

  void found() {
    found_empty();
    ASSERT_TRUE(api(30s).put_group(group_with_cap(Rate{10'000'000})).ok());
  }

  std::string ask(std::vector<std::string> words) {
    words.insert(words.end(),
                 {"--endpoint", "http://" + ports[1], "--token-file", scratch.path() / "tokens"});
    return run_tidegate(words).output;
  }

  // Waits until `status` names one.
  std::string region_kept_aside() {
    const std::regex line("usage from region ([0-9]+) is kept aside.*: s0");
    std::string status;
    std::smatch found;
    EXPECT_TRUE(wait_until(kPatience, [&] {
      return std::regex_search(status = ask({"status"}), found, line);
    })) << status;
    return found[1];
  }

  // Or -1 without an answer.
  std::int64_t billed() {
    const auto usage = api(5s).get("/v1/usage/acme", {{"from", "1h"}});
    return usage.ok() ? nlohmann::json::parse(*usage)["ingress"]["bytes"].get<std::int64_t>() : -1;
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
  const std::string lost = region_kept_aside();
  EXPECT_THAT(ask({"foreign-usage", "discard", lost}), testing::StartsWith("Discarded:"));
  EXPECT_TRUE(wait_until(kPatience, [&] { return ask({"status"}).starts_with("Healthy"); }));
}

TEST_F(NewPlace, ARestoredRegionBillsTheLostOnesUsageOnceItIsAdopted) {
  found();
  server.emplace(command("server", "s0"));
  ASSERT_TRUE(sink.gets_packet_via(ports[3]));
  std::this_thread::sleep_for(2500ms);
  std::int64_t bytes = 0;
  ASSERT_TRUE(wait_until(kPatience, [&] { return (bytes = billed()) > 0; }));
  const std::string backup = scratch.path() / "backup";
  ask({"backup", backup});
  server.reset();
  allocator.reset();

  found_empty();
  ask({"restore", backup, "--discard-later-changes", "--without-usage", "--timeout", "30"});
  server.emplace(command("server", "s0"));
  const std::string lost = region_kept_aside();
  EXPECT_EQ(billed(), 0);
  EXPECT_THAT(ask({"foreign-usage", "list"}), testing::ContainsRegex(lost + " +s0 .* acme ingress"));
  EXPECT_THAT(ask({"foreign-usage", "adopt", lost, "--server", "s0"}), testing::StartsWith("Adopted:"));
  EXPECT_THAT(ask({"foreign-usage", "adopt", lost}), testing::StartsWith("No usage of region"));
  EXPECT_TRUE(wait_until(kPatience, [&] { return billed() == bytes; }));
  EXPECT_TRUE(wait_until(kPatience, [&] { return ask({"status"}).starts_with("Healthy"); }));
}

TEST_F(NewPlace, ABackupBringsTheBillBackAfterTheLossOfEveryDisk) {
  found();
  ASSERT_EQ(api(30s).edit_group("acme", {.quota = 1'000'000'000, .over_quota = Rate{10'000'000}}).status(),
            absl::OkStatus());
  ASSERT_TRUE(wait_until(kPatience, [&] {  // Without its server, the bill is the book's alone.
    server.emplace(command("server", "s0"));
    const bool is_counted =
        sink.gets_packet_via(ports[3]) && wait_until(kPatience, [&] { return billed() > 0; });
    server.reset();
    return is_counted && billed() > 0;
  }));
  const std::string backup = scratch.path() / "backup";
  EXPECT_THAT(ask({"backup", backup, "--timeout", "30"}), testing::HasSubstr("Intervals of usage"));
  std::int64_t bytes = 0;
  ASSERT_TRUE(wait_until(kPatience, [&] { return (bytes = billed()) > 0; }));
  allocator.reset();
  std::this_thread::sleep_for(6s);  // The two regions must share no second: see kMostRecordedAhead.

  std::filesystem::remove_all(scratch.path() / "disks" / "s0");
  found_empty();
  server.emplace(command("server", "s0"));
  ASSERT_TRUE(wait_until(kPatience, [&] { return api(5s).get("/v1/backup/usage").ok(); }));
  for (int time = 0; time < 2; ++time) {
    EXPECT_THAT(ask({"restore", backup, "--discard-later-changes", "--timeout", "30"}),
                testing::HasSubstr("added to the bills.\n"));
  }
  EXPECT_TRUE(wait_until(kPatience, [&] { return billed() == bytes; })) << billed() << " of " << bytes;
  EXPECT_TRUE(wait_until(kPatience, [&] {
    const auto quota = api(5s).get("/v1/groups/acme/quota");
    return quota.ok() && nlohmann::json::parse(*quota)["used_bytes"] == bytes;
  })) << api(5s).get("/v1/groups/acme/quota").value_or("");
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

TEST_F(NewPlace, ANodeThatHasMovedIsFoundUntilItMovesAgain) {
  std::string control = ports[0];
  const auto change_the_file = [&] {
    std::string text = read_small_file(config).value();
    const std::string before = std::exchange(control, unused_address());
    text.replace(text.find(before), before.size(), control);
    ASSERT_TRUE(write_private_file(config, text).ok());
  };
  found();
  change_the_file();
  allocator.emplace(command("allocator", "a0"));
  server.emplace(command("server", "s0"));
  ASSERT_TRUE(sink.gets_packet_via(ports[3]));
  EXPECT_TRUE(wait_until(kPatience, [&] { return exists(scratch.path() / "disks" / "s0" / "moves"); }));

  change_the_file();
  server.emplace(command("server", "s0"));
  EXPECT_TRUE(sink.gets_packet_via(ports[3]));
  allocator.emplace(command("allocator", "a0"));
  EXPECT_TRUE(api(30s).put_group(group_with_cap(Rate{20'000'000})).ok());
}

}  // namespace
}  // namespace tidegate
