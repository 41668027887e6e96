// What `explain` says of a period in which, or since which, the configuration has changed.

#include "monitor/watched_cluster.h"

namespace tidegate::monitor {
namespace {

using nlohmann::json;
using std::this_thread::sleep_for;
using testing::AllOf;
using testing::HasSubstr;

class Past : public WatchedCluster {
 protected:
  // Returns a moment in the flood.
  std::string flood() {
    const auto traffic = flow(0, 20);
    sleep_for(3s);
    const std::string then = get("/v1/overview")["at"];
    sleep_for(1500ms);
    return then;
  }
};

TEST_F(Past, AnAddressThatMovedInThePeriodNamesItsOtherGroup) {
  run({"group", "set", "globex", "--cap", "30Mbps", "--members", "100.64.1.1"});
  flood();
  run({"member", "move", "globex", "100.64.0.1", "--wait"});
  let_seconds_end();
  EXPECT_THAT(run({"explain", "100.64.0.1"}),
              AllOf(HasSubstr("is in globex"), HasSubstr("For part of the time it was in acme")));
  EXPECT_EQ(get("/v1/explain/100.64.1.1")["also_in"], json::array());
}

TEST_F(Past, AGroupThatWasDeletedInThePeriodShowsItsDropsAndItsCaps) {
  flood();
  run({"group", "delete", "acme", "--wait"});
  let_seconds_end();
  for (const std::string subject : {"100.64.0.1", "acme"}) {
    json answer = get("/v1/explain/" + subject);
    EXPECT_EQ(answer["deleted"], true) << answer;
    EXPECT_EQ(answer["ingress"]["cause"], "over_cap");
    EXPECT_EQ(answer["egress"]["cap"], 10'000'000);
  }
}

TEST_F(Past, ShowsTheSettingsOfItsTime) {
  const std::string then = flood();
  run({"group", "set", "acme", "--cap", "20Mbps", "--mode", "loose", "--shadow", "--wait"});
  flood();
  for (std::size_t replica = 0; replica < 3; ++replica) {
    json answer = get("/v1/explain/acme", {{"at", then}, {"window", "2"}}, replica);
    EXPECT_EQ(answer["mode"], "strict") << answer;
    EXPECT_EQ(answer["shadow"], false);
    EXPECT_EQ(answer["egress"]["cap"], 10'000'000);
    EXPECT_EQ(answer["egress"]["current_cap"], 20'000'000);
    EXPECT_EQ(answer["complete"], true);
  }
  EXPECT_EQ(get("/v1/explain/acme")["ingress"]["shadow"], false) << "some of its drops were real";
}

TEST_F(Past, ShowsThemRightAfterAChangeToo) {
  sleep_for(3s);
  const std::string then = get("/v1/overview")["at"];
  for (int group = 0; group < 10; ++group) {
    GroupDefinition definition = group_with_cap(Rate{10'000'000});
    definition.name = "g" + std::to_string(group);
    definition.members.clear();
    json answer;
    for (const Rate cap : {Rate{10'000'000}, Rate{20'000'000}}) {
      definition.limits.caps[1] = cap;
      ASSERT_TRUE(api->put_group(definition).ok());
      ASSERT_EQ(get("/v1/groups/" + definition.name)["name"], definition.name);
      answer = get("/v1/explain/" + definition.name, {{"at", then}, {"window", "2"}});
    }
    EXPECT_EQ(answer["egress"]["cap"], 10'000'000) << answer;
  }
}

TEST_F(Past, AReplicaThatWasPausedDatesAChangeAsTheOthersDo) {
  let_seconds_end();
  fault({"pause", "a2"});
  run({"group", "set", "acme", "--cap", "20Mbps", "--wait"});
  sleep_for(4s);
  fault({"resume", "a2"});
  const auto changes_at = [&](std::size_t replica) {
    return get("/v1/explain/acme", {}, replica)["changes"];
  };
  ASSERT_TRUE(wait_until(
      kPatience, [&] { return get("/v1/explain/acme", {}, 2)["ingress"]["current_cap"] == 20'000'000; }));
  let_seconds_end();
  EXPECT_TRUE(wait_until(kPatience, [&] {
    const json own = changes_at(2);
    return !own.empty() && (own == changes_at(0) || own == changes_at(1));
  })) << changes_at(2);
}

TEST_F(Past, TheMomentInAnAnswerNamesTheSamePeriodLater) {
  sleep_for(2s);
  json first = get("/v1/explain/acme", {{"at", "2s"}, {"window", "60"}});
  sleep_for(2s);
  EXPECT_EQ(get("/v1/explain/acme", {{"at", first["at"]}, {"window", "60"}})["until"], first["until"]);
}

TEST_F(Past, IsUnknownOnceEveryReplicaHasLostItsRecordOfIt) {
  const std::string then = flood();
  fault({"kill", "a0-2"});
  for (const std::string replica : {"a0", "a1", "a2"}) {
    for (const std::string file : {"telemetry.db", "telemetry.db-wal", "telemetry.db-shm"})
      std::filesystem::remove(layout.disks() / replica / file);
  }
  fault({"start", "a0-2"});
  ASSERT_TRUE(settles());
  json answer;
  ASSERT_TRUE(wait_until(kPatience, [&] {
    answer = get("/v1/explain/100.64.0.1", {{"at", then}, {"window", "2"}});
    return answer.contains("missing");
  }));
  EXPECT_EQ(answer["complete"], false);
  EXPECT_THAT(answer["missing"].dump(), HasSubstr("changes_unknown"));
}

TEST_F(Past, ARestartAfterAChangeOfTheFleetMissesNoChangeOfAGroup) {
  const std::string then = flood();
  ASSERT_TRUE(set_cap(Rate{20'000'000}));
  for (std::size_t replica = 0; replica < 3; ++replica) {
    ASSERT_TRUE(wait_until(kPatience, [&] {
      return get("/v1/explain/acme", {}, replica)["egress"]["current_cap"] == 20'000'000;
    }));
    get("/v1/explain/acme", {}, replica);  // Which logs the change.
  }
  run({"fleet", "cordon", "s2"});
  for (std::size_t replica = 0; replica < 3; ++replica) {
    fault({"kill", "a" + std::to_string(replica)});
    fault({"start", "a" + std::to_string(replica)});
    ASSERT_TRUE(wait_until(kPatience, [&] {
      return get("/readyz", {}, replica).contains("ok") &&
             get("/v1/explain/acme", {}, replica).contains("group");
    }));
  }
  EXPECT_THAT(get("/v1/explain/acme", {{"at", then}, {"window", "2"}}).at("missing").dump(),
              testing::Not(HasSubstr("changes_unknown")));
}

}  // namespace
}  // namespace tidegate::monitor
