#include "daemon/relay/shedder.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "daemon/relay/socket_backlog.h"

namespace tidegate {
namespace {

// A socket with its filter, and a thread that forwards 50 packets a millisecond.
class SheddingThread : public testing::Test {
 protected:
  static constexpr int kSpeed = 50;
  static constexpr std::size_t kCapacity = 10'000;

  struct Flow {
    double rate = 0;  // Packets a millisecond.
    double load = 0;  // On its cap, which its owner finds full only if enough is read.
    int sent = 0;
    int forwarded = 0;
    double counted = 0;  // By the weights of those.
    double read_lately = 0;
  };

  void add(int count, double rate, double load) { flows_.insert(flows_.end(), count, {rate, load}); }

  void play(Duration span) {
    for (Flow& flow : flows_) flow = {.rate = flow.rate, .load = flow.load, .read_lately = flow.read_lately};
    for (const Instant end = now_ + span; now_ < end; now_ += 1ms) {
      arrive();
      read();
    }
  }

  [[nodiscard]] double passed(std::size_t first, std::size_t count) const {
    double sum = 0;
    for (const Flow& flow : std::span(flows_).subspan(first, count)) sum += 1.0 * flow.forwarded / flow.sent;
    return sum / static_cast<double>(count);
  }

  [[nodiscard]] double speed_used(Duration span) const {
    double sum = 0;
    for (const Flow& flow : flows_) sum += flow.forwarded;
    return sum / kSpeed / static_cast<double>(span / 1ms);
  }

  std::vector<Flow> flows_;
  Shedder shedder_;

 private:
  void arrive() {
    std::vector<std::uint32_t> kept(flows_.size(), ShedRule::kAll);
    for (const ShedRule& rule : shedder_.rules()) kept[rule.key.hash] = rule.kept;
    std::vector<std::uint32_t> packets;
    for (std::uint32_t i = 0; i < flows_.size(); ++i) {
      flows_[i].read_lately *= 0.99;
      packets.insert(packets.end(), std::poisson_distribution(flows_[i].rate)(random_), i);
    }
    std::ranges::shuffle(packets, random_);
    for (const std::uint32_t i : packets) {
      ++flows_[i].sent;
      if (random_() % ShedRule::kAll < kept[i] && queue_.size() < std::min(kCapacity, backlog_.limit())) {
        queue_.emplace_back(now_, i);
      } else {
        ++drops_;
      }
    }
  }

  void read() {
    Duration age{};
    for (int i = 0; i < kSpeed && !queue_.empty(); ++i, queue_.pop_front()) {
      const auto [came_at, index] = queue_.front();
      Flow& flow = flows_[index];
      age = now_ - came_at;
      const double weight = shedder_.weight_of(came_at, {.hash = index}, {Direction::kEgress});
      ++flow.forwarded;
      flow.counted += weight;
      flow.read_lately += 0.01;
      if (!shedder_.is_active()) continue;
      const bool is_full = flow.load > 1 && flow.load * flow.read_lately > flow.rate;
      std::ignore =
          shedder_.note(now_, age, weight, Shedder::Sample{{.hash = index}, flow.load / flow.rate, is_full});
    }
    queue_.empty() ? backlog_.note_empty() : backlog_.note_read(now_, age, queue_.size(), kCapacity);
    const Shedder::Socket socket{backlog_.is_behind(), age, drops_};
    if (backlog_.is_behind() && !shedder_.is_active()) shedder_.begin(now_, socket);
    if (shedder_.is_due(now_, age) && shedder_.review(now_, socket)) shedder_.set_rules_since(now_ + 1ms);
  }

  Instant now_;
  std::mt19937 random_;
  std::deque<std::pair<Instant, std::uint32_t>> queue_;
  std::uint32_t drops_ = 0;
  SocketBacklog backlog_;
};

TEST_F(SheddingThread, SparesGroupsWithRoomThoughNoCapLooksFullAtFirst) {
  add(20, 1, 0.3);
  add(40, 3, 1.2);
  play(1s);
  play(10s);
  EXPECT_GT(passed(0, 20), 0.999);
  EXPECT_GT(speed_used(10s), 0.9);
}

TEST_F(SheddingThread, CutsAFloodBeforeOtherFullCaps) {
  add(20, 1.5, 1.2);
  add(1, 200, 50);
  play(1s);
  play(5s);
  EXPECT_GT(passed(0, 20), 0.95);
  EXPECT_GT(speed_used(5s), 0.9);
}

TEST_F(SheddingThread, SparesGroupsWithRoomBesideAFloodOfEightyTimesItsSpeed) {
  add(10, 1, 0.3);
  add(1, 4000, 1000);
  play(700ms);
  play(1s);
  EXPECT_GT(passed(0, 10), 0.98);
}

TEST_F(SheddingThread, ChargesWhatItsRulesDropToTheirOwnSources) {
  add(1, 5, 0.3);
  add(1, 200, 50);
  play(1s);
  play(5s);
  EXPECT_EQ(flows_[0].counted, flows_[0].forwarded);
  EXPECT_LT(passed(1, 1), 0.3);
  EXPECT_NEAR(flows_[1].counted / flows_[1].sent, 1, 0.02);
}

TEST_F(SheddingThread, KeepsItsSpeedIfNoCapIsFull) {
  add(100, 1, 0.5);
  play(1s);
  play(5s);
  EXPECT_GT(speed_used(5s), 0.9);
}

TEST_F(SheddingThread, IsWholeWithinHalfASecondOfTheLoadsEnd) {
  add(40, 5, 4);
  play(3s);
  for (Flow& flow : flows_) flow = {1, 0.8};
  play(500ms);
  EXPECT_TRUE(shedder_.rules().empty());
  play(2s);
  EXPECT_GT(passed(0, 40), 0.999);
  EXPECT_FALSE(shedder_.is_active());
}

TEST(Shedder, CountsNothingAsDroppedByRulesThatMayHaveGone) {
  Shedder shedder;
  const ShedKey other{Direction::kEgress};
  shedder.begin(Instant{0ms}, {});
  for (int i = 0; i < 1000; ++i)
    std::ignore = shedder.note(Instant{1ms}, 0ms, 1, Shedder::Sample{{}, 1, true});
  ASSERT_TRUE(shedder.review(Instant{100ms}, {.is_behind = true, .drops = 9000}));
  shedder.set_rules_since(Instant{101ms});
  ASSERT_TRUE(shedder.review(Instant{200ms}, {.drops = 9000}));
  ASSERT_TRUE(shedder.rules().empty());
  EXPECT_NEAR(shedder.weight_of(Instant{199ms}, {}, other), 10, 0.1);
  EXPECT_EQ(shedder.weight_of(Instant{201ms}, {}, other), 1);
}

}  // namespace
}  // namespace tidegate
