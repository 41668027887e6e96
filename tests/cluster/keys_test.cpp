// Real processes whose servers have keys of their own.
#include "cluster/by_hand.h"
#include "cluster/fixture.h"

namespace tidegate {
namespace {

using testing::HasSubstr;

class OwnKeys : public RunningCluster {
 protected:
  OwnKeys() { tolerated_dead = "1"; }

  void SetUp() override {
    RunningCluster::SetUp();
    ASSERT_EQ(tidegate({"fleet", "keys", "--all", "--keys-to", layout.dir}).exit_code, 0);
    ASSERT_TRUE(
        wait_until(kPatience, [&] { return count(tidegate({"override", "show"}).output, "own") == 3; }));
  }

  Program::Outcome tidegate(std::vector<std::string> words) const {
    words.insert(words.end(), {"--dir", layout.dir});
    return run_tidegate(words);
  }

  static std::size_t count(const std::string& text, const std::string& phrase) {
    std::size_t found = 0;
    for (std::size_t at = 0; (at = text.find(phrase, at)) != std::string::npos; ++at) ++found;
    return found;
  }

  [[nodiscard]] bool is_told_of_revocation(std::uint16_t index) const {
    return wait_until(kPatience, [&] {
      return count(read_small_file(layout.log(server_id(index))).value(), "key is revoked") > 0;
    });
  }
};

TEST_F(OwnKeys, ARemovedServerComesBackOnlyWithItsNextKey) {
  ASSERT_EQ(tidegate({"fleet", "drain", "s2"}).exit_code, 0);
  ASSERT_TRUE(is_told_of_revocation(2));
  const std::string old_key = read_small_file(layout.dir / "s2.key").value();
  ASSERT_EQ(tidegate({"fleet", "add", "s2", server(2).control, "--keys-to", layout.dir / "next"}).exit_code,
            0);
  EXPECT_FALSE(gauges(server_id(2)).leased);
  std::filesystem::rename(layout.dir / "next/s2.key", layout.dir / "s2.key");
  EXPECT_NE(read_small_file(layout.dir / "s2.key").value(), old_key);
  EXPECT_TRUE(set_cap(Rate{20'000'000}));
  EXPECT_EQ(tidegate({"override", "even-shares", "--all"}).exit_code, 0);
}

TEST_F(OwnKeys, AServerThatIsStillHeardCanBeRevokedAndThenRemoved) {
  ASSERT_EQ(tidegate({"fleet", "revoke", "s1"}).exit_code, 0);
  ASSERT_TRUE(is_told_of_revocation(1));
  EXPECT_TRUE(wait_until(
      kPatience, [&] { return tidegate({"fleet", "remove", "s1", "--powered-off"}).exit_code == 0; }));
  EXPECT_FALSE(gauges(server_id(1)).ready);
}

TEST_F(OwnKeys, AServerRemembersItsRevocationThoughItRestartsCutOff) {
  ASSERT_EQ(tidegate({"fleet", "revoke", "s1"}).exit_code, 0);
  ASSERT_TRUE(is_told_of_revocation(1));
  fault({"kill", "s1"});
  fault({"partition", "s1"});
  fault({"start", "s1"});
  EXPECT_TRUE(wait_until(kPatience,
                         [&] { return count(tidegate({"override", "show", "s1"}).output, "stopped") == 1; }));
}

TEST_F(OwnKeys, PeersPassOnChangesAndTablesInAnOutage) {
  ASSERT_TRUE(set_cap(Rate{20'000'000}));
  fault({"partition", "s0"});
  version = api->put_group(group_with_cap(Rate{30'000'000})).value();
  const auto has_it = [&](std::uint16_t index) {
    return wait_until(kPatience, [&] { return gauges(server_id(index)).applied_version == version; });
  };
  ASSERT_TRUE(has_it(1) && has_it(2));
  fault({"kill", "a0-2"});
  fault({"heal"});
  EXPECT_TRUE(has_it(0));
  fault({"kill", "s1"});
  fault({"start", "s1"});
  EXPECT_TRUE(has_it(1));
}

TEST_F(ByHand, AServerRunsOnTheKeyThatInitWroteForItAndOnNoOthers) {
  EXPECT_THAT(run_tidegate(command("init", "a0")).output, HasSubstr("server-keys"));
  const std::filesystem::path machine = scratch.path() / "machine";
  std::filesystem::create_directory(machine);
  std::filesystem::copy(config, machine);
  std::filesystem::copy(scratch.path() / "server-keys/s0.key", machine);
  const Program allocator(command("allocator", "a0"));
  const Program server({"server", "--config", machine / "region.json", "--id", "s0"});
  EXPECT_EQ(api(30s).put_group(group_with_cap(Rate{10'000'000})).status(), absl::OkStatus());
  EXPECT_TRUE(sink.gets_packet_via(ports[3]));

  std::filesystem::copy(machine / "s0.key", machine / "cluster.key");
  EXPECT_THAT(run_tidegate({"allocator", "--config", machine / "region.json", "--id", "a0"}).output,
              HasSubstr("the key of s0, which a0 cannot use"));
}

}  // namespace
}  // namespace tidegate
