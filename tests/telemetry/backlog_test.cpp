#include <gmock/gmock.h>

#include "telemetry/explain/explanation.h"
#include "telemetry/explain/server_log.h"

namespace tidegate::telemetry {
namespace {

struct Recorded {
  Condition condition;
  std::uint64_t forwarded = 0;
  std::uint64_t dropped = 0;
};

// One server's seconds from 100 on, under a cap of 1,000 bytes a second.
ExplainedDirection explain_seconds(const std::vector<Recorded>& seconds) {
  Database database(":memory:");
  ServerLog log(database);
  std::vector<Line> lines;
  Span span{100, 100};
  for (const Recorded& second : seconds) {
    log.append(span.until, second.condition, {});
    if (second.forwarded > 0) {
      lines.push_back({.key = key_of(span.until, Direction::kIngress),
                       .offered = second.forwarded + second.dropped,
                       .forwarded = second.forwarded,
                       .dropped = {second.dropped},
                       .cap = Rate{8000}});
    }
    ++span.until;
  }
  Answers answers;
  wire::Answer::Detail& detail = *answers[server_id(0)].answer.mutable_detail();
  detail.set_lines(pack(lines));
  for (const wire::Spell& spell : log.spells(span)) *detail.add_spells() = spell;
  return explain(span, {server_id(0)}, answers, {}).directions[0];
}

constexpr Condition kStalled{.lease_state = LeaseState::kGrace, .averaged = true};
constexpr Condition kBrieflyStalled{.lease_state = LeaseState::kGrace, .stalled = true};

TEST(Backlog, OfAStallUnderTheCapIsTheProvidersLoss) {
  const ExplainedDirection ingress =
      explain_seconds({{{}, 800}, {kStalled}, {kStalled}, {kStalled}, {{}, 900, 2300}, {{}, 800}});
  EXPECT_EQ(ingress.total.dropped_below_cap(), 2300);
  EXPECT_EQ(ingress.total.offered, 4800);
  EXPECT_LE(ingress.carriers.at(0).peak_offered, 900);
}

TEST(Backlog, OfAStallShorterThanASecondIsToo) {
  const ExplainedDirection ingress =
      explain_seconds({{{}, 800}, {kBrieflyStalled, 200}, {{}, 1000, 400}, {{}, 800}});
  EXPECT_EQ(ingress.total.dropped_below_cap(), 400);
}

TEST(Backlog, OfAFloodIsTheProvidersLossOnlyAsFarAsTheCapHadRoom) {
  const ExplainedDirection ingress =
      explain_seconds({{kStalled}, {kStalled}, {{}, 1000, 8000}, {{}, 1000, 2000}});
  EXPECT_EQ(ingress.total.dropped_below_cap(), 2000);
  EXPECT_EQ(ingress.total.dropped_by(Cause::kOverCap), 8000);
}

TEST(Backlog, IsNotInventedForABurstWithoutAStall) {
  EXPECT_EQ(explain_seconds({{{}, 100}, {{}, 1000, 2000}, {{}, 100}}).total.dropped_below_cap(), 0);
}

}  // namespace
}  // namespace tidegate::telemetry
