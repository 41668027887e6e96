// What `explain` says of the changes in its period, from a replica's log to the answer.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "config/state/members.h"
#include "monitor/answers.h"
#include "monitor/stays.h"
#include "support/scratch_dir.h"

namespace tidegate::monitor {
namespace {

using nlohmann::json;
using telemetry::MemberChange;
using telemetry::Second;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr telemetry::Span kPeriod{1000, 1060};

std::string packed(const std::vector<std::string>& members) {
  std::string bytes;
  for (const std::string& member : members) append_member(bytes, parse_prefix(member).value());
  return bytes;
}

std::vector<json> column(const json& list, const char* field) {
  std::vector<json> values;
  for (const json& entry : list) values.push_back(entry.at(field));
  return values;
}

GroupLimits capped_at(std::uint64_t mbps) { return {.caps = {Rate{mbps * 1'000'000}, kUnlimited}}; }

class Moves : public testing::Test {
 protected:
  void change(Second second, std::vector<MemberChange> changes) {
    for (MemberChange& change : changes) change.name = "g" + std::to_string(change.serial);
    log.append(second, ++version, changes);
  }

  void move(Second second, telemetry::Serial from, telemetry::Serial to) {
    change(second, {{.serial = to, .arrived = packed({"10.0.0.1"})},
                    {.serial = from, .departed = packed({"10.0.0.1"})}});
  }

  wire::Answer::Holder ask(const std::string& subject) {
    wire::Question::Holder question;
    question.set_prefix(packed({subject}));
    question.set_second(kPeriod.from);
    question.set_from(kPeriod.from);
    question.set_until(kPeriod.until);
    return log.answer(question).holder();
  }

  std::vector<json> moves_of(const std::string& subject) {
    const wire::Answer::Holder holder = ask(subject);
    const ExplainedGroup group{.moves = {holder.moves().begin(), holder.moves().end()}};
    return column(json::parse(explanation_json(group, {.span = kPeriod}))["changes"], "summary");
  }

  std::vector<std::tuple<std::string, Second, Second>> stays_of(const std::string& subject) {
    std::vector<std::tuple<std::string, Second, Second>> stays;
    for (const Stay& stay : stays_in(ask(subject), kPeriod))
      stays.emplace_back(stay.name, stay.span.from, stay.span.until);
    return stays;
  }

  ScratchDir scratch;
  telemetry::Database database{scratch.path() / "telemetry.db"};
  telemetry::MembershipLog log{database};
  std::uint64_t version = 1;
};

TEST_F(Moves, OnlyTheAddressThatWasCutOutOfAPrefixHasMoved) {
  change(1010,
         {{.serial = 1, .departed = packed({"10.0.0.0/30"}), .arrived = packed({"10.0.0.0", "10.0.0.2/31"})},
          {.serial = 2, .arrived = packed({"10.0.0.1"})}});
  EXPECT_THAT(moves_of("10.0.0.1"), ElementsAre("10.0.0.1 moved from g1 to g2"));
  EXPECT_THAT(moves_of("10.0.0.0/8"), ElementsAre("10.0.0.1 moved from g1 to g2"));
  EXPECT_THAT(moves_of("10.0.0.2"), IsEmpty());
}

TEST_F(Moves, APrefixMayGoSeveralWaysInOneChange) {
  change(1010, {{.serial = 2, .arrived = packed({"2001:db8::/64", "2001:db8:1::/48"})},
                {.serial = 1, .departed = packed({"2001:db8::/62"})}});
  EXPECT_THAT(moves_of("2001:db8::/32"),
              ElementsAre("2001:db8::/64 moved from g1 to g2", "2001:db8:1::/48 joined g2",
                          "2001:db8:0:1::/64 and 1 more left g1 for no group"));
}

TEST_F(Moves, EachStayHasItsOwnPartOfThePeriod) {
  move(1010, 1, 2);
  move(1020, 2, 1);
  move(1030, 1, 3);
  move(1100, 3, 4);
  move(1200, 4, 1);
  EXPECT_THAT(stays_of("10.0.0.1"), ElementsAre(std::tuple("g1", 1000, 1012), std::tuple("g2", 1009, 1022),
                                                std::tuple("g1", 1019, 1032), std::tuple("g3", 1029, 1060)));
  EXPECT_EQ(moves_of("10.0.0.1").back(), "10.0.0.1 moved from g3 to g4");
}

TEST_F(Moves, AQuickReturnCountsNoSecondOfAGroupTwice) {
  move(1010, 1, 2);
  move(1011, 2, 1);
  EXPECT_THAT(stays_of("10.0.0.1"), ElementsAre(std::tuple("g2", 1009, 1013), std::tuple("g1", 1000, 1060)));
}

TEST(CapsInForce, IncludeOneThatLastedUnderASecondAndNoneFromAfterThePeriod) {
  const ExplainedGroup group{.limits = capped_at(40),
                             .present = std::make_shared<Group>(),
                             .former = {{1010, capped_at(10)}, {1010, capped_at(20)}, {1070, capped_at(30)}}};
  const json answer = json::parse(explanation_json(group, {.span = kPeriod}));
  EXPECT_THAT(column(answer["ingress"]["caps"], "cap"), ElementsAre(10'000'000, 20'000'000, 30'000'000));
  EXPECT_THAT(column(answer["egress"]["caps"], "cap"), ElementsAre("unlimited"));
  EXPECT_THAT(column(answer["changes"], "after"), ElementsAre(20'000'000, 30'000'000));
}

TEST(CapsInForce, ComeFromTheServersIfNoReplicaLoggedTheChange) {
  telemetry::Explanation explanation{.span = {1000, 1002}};
  explanation.directions[0].seconds = {{.cap = Rate{10'000'000}}, {}};
  const ExplainedGroup group{.limits = capped_at(40), .present = std::make_shared<Group>()};
  EXPECT_THAT(column(json::parse(explanation_json(group, explanation))["ingress"]["caps"], "cap"),
              ElementsAre(10'000'000, 40'000'000));
}

TEST(Changes, OfOtherAddressesCeilingsAreNoPartOfAnAnswerAboutOne) {
  ExplainedGroup group{
      .limits = capped_at(10), .present = std::make_shared<Group>(), .former = {{1010, capped_at(10)}}};
  for (std::uint32_t index = 0; index < 4000; ++index) {
    CeilingChange& ceiling = group.former[0].ceilings.emplace_back();
    ceiling.set_member(to_string(Address::ipv4(0x0a000000 + index)));
    for (const std::uint64_t cap : {10'000'000, 10'000'000}) ceiling.add_before(cap);
    for (const std::uint64_t cap : {20'000'000, 10'000'000}) ceiling.add_after(cap);
  }
  EXPECT_EQ(json::parse(explanation_json(group, {.span = kPeriod}))["changes_left_out"], 3800);
  group.address = "10.0.0.7";
  const json answer = json::parse(explanation_json(group, {.span = kPeriod}));
  EXPECT_THAT(column(answer["changes"], "member"), ElementsAre("10.0.0.7"));
  EXPECT_EQ(answer["changes_left_out"], 0);
}

}  // namespace
}  // namespace tidegate::monitor
