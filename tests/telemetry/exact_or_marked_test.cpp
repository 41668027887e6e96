// Asks every replica for its bills during random faults and recoveries, and after them. Each interval must be
// exact or have a gap, unless the replica refuses to answer.
#include <fmt/format.h>

#include "telemetry/usage_fixture.h"

namespace tidegate::telemetry {
namespace {

constexpr std::array kReplicas = {kA0, kA1, kA2};

class ExactOrMarkedTest : public UsageTest, public testing::WithParamInterface<std::uint64_t> {
 protected:
  ExactOrMarkedTest() : UsageTest(GetParam()), random_(GetParam()) {
    for (std::uint16_t index = 0; index < 4; ++index) roster_.insert(server_id(index));
  }

  // The traffic rests around the interval's end, so that the test knows which interval each byte is of.
  void play_interval(const std::function<void()>& step) {
    const Second start = interval_of(region.now());
    const std::uint64_t before = region.forwarded(kAcme);
    while (region.now() < start + kInterval - 60) {
      step();
      for (const NodeId server : roster_) region.offer(server, passing(kAcme, 1000 + server.index));
      region.run(3s + 1ms * static_cast<std::int64_t>(pick(30'000)));
      check_bills();
    }
    region.stop_traffic();
    run_into_next_interval(5);
    forwarded_[start] = region.forwarded(kAcme) - before;
    check_bills();
  }

  void check_bills() {
    for (const NodeId replica : kReplicas) {
      if (!region.is_up(replica)) continue;
      const Span ended{FakeRegion::kStart, interval_of(region.now())};
      const absl::StatusOr<UsagePage> page = region.usage(replica.index, {.name = "acme"}, ended);
      if (!page.ok()) {
        EXPECT_EQ(page.status().code(), absl::StatusCode::kUnavailable) << story_;
        ++refusals;
        continue;
      }
      std::map<Second, std::uint64_t> unlisted = forwarded_;
      for (std::size_t i = 0; i < page->report.intervals.size(); ++i) {
        const IntervalState& interval = page->report.intervals[i];
        const std::uint64_t billed = ingress(page->report).bytes[i];
        const std::uint64_t forwarded = unlisted[interval.start];
        unlisted.erase(interval.start);
        ++(interval.gaps.empty() ? whole : marked);
        ASSERT_TRUE(interval.gaps.empty() ? billed == forwarded : billed <= forwarded)
            << fmt::format("at {}, {} bills {} of {} bytes from {}, after:\n{}", elapsed(region.now()),
                           to_string(replica), billed, forwarded, elapsed(interval.start), story_);
      }
      ASSERT_THAT(unlisted, testing::Each(testing::Pair(testing::_, 0))) << story_;
    }
  }

  // What an operator does in a region where nothing fails.
  void change_in_order() {
    switch (pick(4)) {
      case 0:
        return add_server();
      case 1:
        return drain_server();
      case 2:
        return region.set_roster_version(region.roster_version() + 1 + pick(1000));
      default:
        return restart_server();
    }
  }

  void do_harm() {
    const NodeId server = any_server();
    const NodeId replica = kReplicas.at(pick(3));
    switch (pick(12)) {
      case 0:
        tell("kill", server);
        return region.kill(server);
      case 1:
        tell("wipe", server);
        return region.wipe(server);
      case 2:
        tell("cut off", server);
        return region.cut_off(server, true);
      case 3:
        if (away_) return;
        away_ = replica;
        tell("kill", replica);
        return region.kill(replica);
      case 4:
        return isolate(replica);
      case 5:
        return wipe_replica(replica);
      case 6:
        return restore_images();
      case 7:
        if (roster_.size() > 2 && !region.is_up(server)) remove_server(server);
        return;
      case 8:
      case 9:
        return change_in_order();
      default:
        return mend();
    }
  }

  void mend() {
    tell("mend");
    for (const NodeId server : roster_) {
      region.cut_off(server, false);
      if (!region.is_up(server)) region.start(server);
    }
    if (const std::optional<NodeId> replica = std::exchange(away_, std::nullopt)) {
      for (const NodeId other : kReplicas) region.cut_link(*replica, other, false);
      region.cut_off(*replica, false);
      region.freeze_region(*replica, false);
      if (!region.is_up(*replica)) region.start(*replica);
    }
  }

  int whole = 0;
  int marked = 0;
  int refusals = 0;

 private:
  std::uint64_t pick(std::uint64_t choices) { return random_() % choices; }
  NodeId any_server() {
    return *std::next(roster_.begin(), static_cast<std::ptrdiff_t>(pick(roster_.size())));
  }
  static Second elapsed(Second second) { return second - FakeRegion::kStart; }

  void tell(std::string_view what, std::optional<NodeId> node = std::nullopt) {
    story_ += fmt::format("{}: {} {}\n", elapsed(region.now()), what, node ? to_string(*node) : "");
  }

  // Under a new name, or one that has been used before.
  void add_server() {
    const NodeId server = server_id(pick(7));
    if (!roster_.insert(server).second) return;
    tell("add", server);
    region.add_server(server);
    region.cut_off(server, false);
    region.run(3s);
  }

  void drain_server() {
    const NodeId server = any_server();
    if (roster_.size() <= 2 || !region.is_up(server)) return;
    tell("drain", server);
    region.drain(server);
    region.run(3s);
    remove_server(server);
  }

  void remove_server(NodeId server) {
    tell("remove", server);
    region.remove_server(server);
    region.wipe(server);
    region.stop_traffic(server);
    roster_.erase(server);
  }

  void restart_server() {
    const NodeId server = any_server();
    if (!region.is_up(server)) return;
    tell("restart", server);
    region.stop(server);
    region.run(1ms * static_cast<std::int64_t>(pick(10'000)));
    region.start(server);
  }

  // At first it still hears the servers.
  void isolate(NodeId replica) {
    if (away_) {
      tell("cut off", away_);
      return region.cut_off(*away_, true);
    }
    away_ = replica;
    tell("isolate", replica);
    region.freeze_region(replica, true);
    for (const NodeId other : kReplicas) region.cut_link(replica, other, other != replica);
  }

  void wipe_replica(NodeId replica) {
    if (away_) return;
    tell("wipe", replica);
    region.wipe(replica);
    region.start(replica);
    region.run(5s);
  }

  // The first call takes the images. The replicas run on them for a while, before they are told to trust
  // them.
  void restore_images() {
    if (away_) return;
    if (!images_) {
      tell("take images");
      images_ = {roster_, region.roster_version()};
      for (const NodeId replica : kReplicas) region.save_disk(replica);
      return;
    }
    tell("restore images");
    for (const NodeId replica : kReplicas) region.rewind(replica);
    for (const NodeId server : std::set(roster_)) {
      if (!images_->roster.contains(server)) remove_server(server);
    }
    for (const NodeId server : images_->roster) {
      if (roster_.insert(server).second) region.list_server(server);
    }
    region.set_roster_version(images_->version);
    images_.reset();
    for (const NodeId replica : kReplicas) {
      region.freeze_region(replica, true);
      region.start(replica);
    }
    region.run(8s);
    check_bills();
    for (const NodeId replica : kReplicas) region.kill(replica);
    for (const NodeId replica : kReplicas) {
      region.freeze_region(replica, false);
      region.start(replica);
      region.hub(replica.index).note_old_disk();
    }
  }

  struct Images {
    std::set<NodeId> roster;
    std::uint64_t version = 0;
  };

  std::mt19937_64 random_;
  std::set<NodeId> roster_;
  std::optional<NodeId> away_;  // The replica that is down or cut off.
  std::optional<Images> images_;
  std::map<Second, std::uint64_t> forwarded_;  // By interval.
  std::string story_;
};

TEST_P(ExactOrMarkedTest, EachBillIsExactOrHasAGap) {
  play_interval([] {});
  for (int interval = 0; interval < 4 && !HasFailure(); ++interval) play_interval([this] { do_harm(); });
  mend();
  play_interval([] {});
  refusals = 0;
  check_bills();
  EXPECT_EQ(refusals, 0);
  EXPECT_GT(whole, 0);
}

TEST_P(ExactOrMarkedTest, WithNoFaultNoBillHasAGap) {
  for (int interval = 0; interval < 3 && !HasFailure(); ++interval)
    play_interval([this] { change_in_order(); });
  EXPECT_EQ(marked, 0);
  EXPECT_EQ(refusals, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ExactOrMarkedTest, testing::Range<std::uint64_t>(1, 31));

}  // namespace
}  // namespace tidegate::telemetry
