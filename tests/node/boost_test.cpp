#include <gmock/gmock.h>

#include "node/small_region.h"

namespace tidegate::test {
namespace {

constexpr Rate kSold{100 * kMbps};
constexpr Rate kBoosted{500 * kMbps};

class Boosts : public SmallRegion {
 protected:
  void sell(Level level = newest_level()) {
    found(level);
    ASSERT_EQ(save(put("acme", "10.0.0.1")), absl::OkStatus());
    slot_ = a(0).allocator->config().find("acme")->id;
  }

  // As the API asks for it, by a wall clock that is `ahead`.
  absl::Status boost(const std::vector<std::string>& names, Duration length, Duration ahead = {}) {
    wire::Command command;
    command.set_rules(kPresentRules);
    command.set_unix_ms(unix_ms() + ahead / 1ms);
    for (const std::string& name : names) {
      wire::GroupChange& change = *command.mutable_groups()->add_changes() = named(name);
      *change.mutable_passing()->mutable_boost() =
          to_spec(Boost{{kBoosted, kBoosted}, command.unix_ms() + length / 1ms});
    }
    return await([&](auto& outcome) {
      a(0).allocator->submit(now, command, [&](Instant, const auto& result) {
        outcome = result.ok() ? to_status(*result) : result.status();
      });
    });
  }

  Rate cap() { return s(0).server->limits(slot_).cap(Direction::kIngress); }

  void expect_end_at(Instant end) {
    run(end - 5ms - now);
    EXPECT_EQ(cap(), kBoosted);
    run(55ms);
    EXPECT_EQ(cap(), kSold);
  }

  NodeId leader() { return a(0).allocator->replica().leader().value(); }

 private:
  GroupId slot_ = kNoGroup;
};

TEST_F(Boosts, EndOnTimeThoughTheLeaderHasDied) {
  sell();
  const Instant end = now + 6s;
  ASSERT_EQ(boost({"acme"}, 6s), absl::OkStatus());
  kill({leader()});
  expect_end_at(end);
}

TEST_F(Boosts, EndOnTimeAfterEveryAllocatorHasRestarted) {
  sell();
  const Instant end = now + 8s;
  ASSERT_EQ(boost({"acme"}, 8s), absl::OkStatus());
  start(allocators);
  expect_end_at(end);
}

TEST_F(Boosts, GoByTheRegionsClockAndNotByAWrongWallClock) {
  wall_clocks_ahead = 1h;
  region_time_wait = 10s;
  sell();
  const auto tell_time = [this] {
    for (int i = 0; i < 3; ++i)
      a(i).allocator->note_region_time(now - unix_ms() % 1000 * 1ms, unix_ms() / 1000 * 1s);
  };
  tell_time();
  const Instant end = now + 8s;
  ASSERT_EQ(boost({"acme"}, 8s, /*ahead=*/-2h), absl::OkStatus());
  start(allocators);
  run(5s);
  tell_time();
  expect_end_at(end);
}

TEST_F(Boosts, ThatRanOutDuringAnOutageEndWhenTheAllocatorsAreBack) {
  sell();
  ASSERT_EQ(boost({"acme"}, 1s), absl::OkStatus());
  kill(allocators);
  run(3s);
  start(allocators);
  run(3s);
  EXPECT_EQ(cap(), kSold);
}

TEST_F(Boosts, ThatReplaceOthersDoNotEndAtTheEarlierTime) {
  sell();
  ASSERT_EQ(boost({"acme"}, 1s), absl::OkStatus());
  run(990ms);
  const Instant end = now + 2s;
  ASSERT_EQ(boost({"acme"}, 2s), absl::OkStatus());
  expect_end_at(end);
}

TEST_F(Boosts, OfMoreGroupsThanOneCommandTakesEndTogether) {
  sell();
  std::vector<std::string> names;
  std::vector<wire::GroupChange> groups;
  groups.reserve(kMaxCommandChanges);
  for (std::size_t i = 0; i < kMaxCommandChanges; ++i)
    groups.push_back(put(names.emplace_back(fmt::format("g{}", i)), ""));
  a(0).allocator->submit(now, batch(groups), [](Instant, const auto&) {});
  run(1s);
  ASSERT_EQ(boost(names, 2s), absl::OkStatus());
  run(2500ms);
  EXPECT_EQ(a(0).allocator->config().next_end(), std::nullopt);
}

TEST_F(Boosts, NeverReachTheLogBelowLevel3) {
  sell(kSecondLevel);
  const std::uint64_t version = a(0).allocator->applied_version();
  EXPECT_THAT(boost({"acme"}, 1s).ToString(), testing::HasSubstr("need level 3"));
  run(100ms);
  EXPECT_EQ(a(0).allocator->applied_version(), version);
}

}  // namespace
}  // namespace tidegate::test
