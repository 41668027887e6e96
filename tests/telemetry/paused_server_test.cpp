#include <gmock/gmock.h>

#include <cmath>

#include "telemetry/explain/backlog.h"
#include "telemetry/explain/blame.h"
#include "telemetry/explain/explanation.h"
#include "telemetry/explain/server_log.h"

namespace tidegate::telemetry {
namespace {

constexpr Rate kCap{10'000'000};
constexpr double kSent = 1'000'000;  // Bytes a second, which is 80% of the cap.
constexpr double kPacket = 10;
constexpr double kSocketHolds = 500'000;
constexpr auto kOverCap = static_cast<std::size_t>(DropCause::kOverCap);

// What one server has on its disk.
class Records {
 public:
  void add(Second at, Condition condition, double forwarded, double dropped = 0, double overflowed = 0) {
    Line line{.key = key_of(at, Direction::kIngress), .cap = kCap, .shadow = shadow};
    line.dropped[kOverCap] = std::llround(dropped);
    line.offered = std::llround(forwarded) + line.dropped[kOverCap];
    line.forwarded = shadow ? line.offered : std::llround(forwarded);
    condition.received_packets = std::llround(line.offered / kPacket);
    condition.socket_dropped_packets = std::llround(overflowed / kPacket);
    log_.append(at, condition, {});
    if (line.offered > 0) lines.push_back(line);
  }

  // From second 95 on. The server is paused `phase` into second 100, and wakes in the second that is
  // returned. The sample that it takes then may or may not have the backlog.
  Second add_pause(double phase, double length, bool sample_has_backlog) {
    for (Second at = 95; at < 100; ++at) add(at, {}, kSent);
    const auto seconds = static_cast<Second>(phase + length);
    const double dropped = std::min(length * kSent, kSocketHolds);
    const double overflowed = length * kSent - dropped;
    const double early = sample_has_backlog ? 1 : 0;
    const Condition stalled{.lease_state = length < 0.4 ? LeaseState::kLeased : LeaseState::kAlone,
                            .averaged = seconds > 1,
                            .stalled = true};
    const Second woke = 100 + seconds;
    for (Second at = 100; at < woke; ++at)
      add(at, stalled, phase * kSent / seconds, early * dropped / seconds, early * overflowed / seconds);
    add(woke, {}, (seconds + 1 - phase - length) * kSent, (1 - early) * dropped, (1 - early) * overflowed);
    for (Second at = woke + 1; at < woke + 6; ++at) add(at, {}, kSent);
    return woke;
  }

  wire::Answer answer(Span span) {
    wire::Answer answer;
    answer.mutable_detail()->set_lines(pack(lines));
    if (!ceilings.empty()) answer.mutable_detail()->set_ceilings(pack(ceilings));
    for (const wire::Spell& spell : log_.spells(log_.with_whole_stalls(with_seconds_around(span))))
      *answer.mutable_detail()->add_spells() = spell;
    return answer;
  }

  ExplainedDirection explained(Span span) {
    Answers answers;
    answers[server_id(0)].answer = answer(span);
    return explain(span, {server_id(0)}, answers, {}).directions[0];
  }

  bool shadow = false;
  std::vector<Line> lines;
  std::vector<Line> ceilings;

 private:
  Database database_{":memory:"};
  ServerLog log_{database_};
};

void expect_flat_and_below_the_cap(const ExplainedDirection& ingress) {
  ASSERT_FALSE(ingress.seconds.empty());
  for (const ExplainedSecond& second : ingress.seconds)
    ASSERT_NEAR(second.traffic.offered + second.traffic.dropped_by(Cause::kFullSocket), kSent, kSent / 100);
  EXPECT_EQ(ingress.total.dropped_below_cap(), ingress.total.all_dropped());
}

using PausedServer = testing::TestWithParam<std::tuple<double, double, bool, bool>>;

TEST_P(PausedServer, LosesASteadyRateBelowTheCapInAnyWindow) {
  const auto [phase, length, sample_has_backlog, shadow] = GetParam();
  if (phase + length < 1) return;  // No second ends in the pause.
  Records records;
  records.shadow = shadow;
  const Second woke = records.add_pause(phase, length, sample_has_backlog);
  for (const Span span : {Span{97, woke + 3}, Span{98, 101}, Span{woke - 1, woke}, Span{woke, woke + 2}})
    expect_flat_and_below_the_cap(records.explained(span));
  EXPECT_NEAR(records.explained({97, woke + 3}).total.all_dropped(), length * kSent, length * kSent / 100);
}

INSTANTIATE_TEST_SUITE_P(Pauses, PausedServer,
                         testing::Combine(testing::Values(0.05, 0.5, 0.95),
                                          testing::Values(0.3, 1.2, 1.9, 7.3, 300), testing::Bool(),
                                          testing::Bool()));

constexpr Condition kPaused{.lease_state = LeaseState::kAlone, .averaged = true, .stalled = true};

TEST(PausedServers, LoseTheSecondsBeforeRoutersMovedTheTraffic) {
  Records paused;
  Records other;
  for (Second at = 100; at < 110; ++at) {
    paused.add(at, kPaused, 0);
    other.add(at, {}, at < 104 ? 0 : kSent);
  }
  paused.add(110, {}, 0, kSocketHolds, 4 * kSent - kSocketHolds);
  other.add(110, {}, kSent);
  Answers answers;
  answers[server_id(0)].answer = paused.answer({100, 111});
  answers[server_id(1)].answer = other.answer({100, 111});
  expect_flat_and_below_the_cap(explain({100, 111}, {server_id(0), server_id(1)}, answers, {}).directions[0]);
}

TEST(PausedServers, DoNotBlameACeilingForTheirBacklog) {
  Records records;
  const Second woke = records.add_pause(0.5, 5.3, false);
  records.ceilings = records.lines;
  for (Line& ceiling : records.ceilings) ceiling.ceiling = 2;
  for (Line& line : records.lines) line.over_ceiling = std::exchange(line.dropped[kOverCap], 0);
  expect_flat_and_below_the_cap(records.explained({97, woke + 3}));
}

TEST(PausedServers, ShowWhatAShadowGroupForwardedThoughItsCapJudgedMore) {
  Records records;
  records.shadow = true;
  for (Second at = 100; at < 105; ++at) records.add(at, kPaused, 0);
  records.add(105, {}, 0, 5 * kSent);
  records.lines.back().unsent = std::exchange(records.lines.back().forwarded, 1000) - 1000;
  const ExplainedDirection ingress = records.explained({100, 106});
  std::uint64_t lost = 0;
  for (const ExplainedSecond& second : ingress.seconds) {
    EXPECT_LE(second.traffic.forwarded, 1000);
    EXPECT_LE(second.traffic.offered + second.traffic.dropped_by(Cause::kFullSocket), kSent);
    lost += second.real_drops().all_dropped();
  }
  EXPECT_EQ(lost, 5 * kSent - 1000);
}

TEST(PausedServers, LeaveTheBacklogOfAMinuteOutOfTheRegionsLastSecond) {
  Database database(":memory:");
  ServerLog log(database);
  for (Second at = 100; at < 159; ++at) log.append(at, kPaused, {});
  log.append(159, {.received_packets = 100, .socket_dropped_packets = 600},
             std::array{Line{.key = 2, .offered = 60'000, .dropped = {60'000}}});
  const std::vector<wire::Spell> spells = log.spells(log.with_whole_stalls({150, 160}));
  EXPECT_EQ(without_backlogs(159, spells, [&](Second at) { return log.lines(at); }).at(0).offered, 1000);
  EXPECT_EQ(socket_loss_in(159, spells), 0.1);
}

}  // namespace
}  // namespace tidegate::telemetry
