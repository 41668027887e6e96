// The way of a shard's outlines from its owner to the replicas, and from those to the next owner.
#include <gtest/gtest.h>

#include "node/outlines/log.h"
#include "support/dice.h"

namespace tidegate {
namespace {

constexpr Ballot kOld = 10 * kMaxNodeIndex;
constexpr Ballot kNew = 20 * kMaxNodeIndex;

// Replicas that follow one log, over a network that may keep a message for any time, or repeat it.
class Followers {
 public:
  explicit Followers(std::uint16_t count) {
    Region region;
    for (std::uint16_t i = 0; i < count; ++i) {
      region.replicas.push_back({.id = allocator_id(i)});
      copies.emplace_back(++last_name_);
    }
    quorum = lease::Quorum(region);
  }

  // Each cap's debt only rises, so that it tells the version.
  void write(CapId cap) {
    if (!is_on_its_way_.insert(cap).second) return;
    log.append(now, {cap, {.token_debt = written_[cap] += 1us}});
  }

  void tick(Duration span) {
    now += span;
    log.tick(now, quorum, [&](NodeId to, const wire::Outlines& message) { sent.emplace_back(to, message); });
  }

  void deliver(std::size_t place) {
    const auto& [to, message] = sent[place];
    copies[to.index].receive(message, 0, receipts.emplace_back(to, wire::OutlineReceipt{}).second);
  }

  void acknowledge(std::size_t place) {
    log.receive(now, receipts[place].first, receipts[place].second);
    for (const CapId cap : log.take_recorded(quorum)) {
      EXPECT_EQ(is_on_its_way_.erase(cap), 1);
      recorded[cap] = written_[cap];
    }
  }

  void settle() {
    for (int round = 0; round < 20; ++round) {
      sent.clear();
      receipts.clear();
      tick(50ms);
      for (std::size_t i = 0; i < sent.size(); ++i) deliver(i);
      for (std::size_t i = 0; i < receipts.size(); ++i) acknowledge(i);
    }
  }

  void restart(std::size_t replica) { copies[replica] = OutlineCopy(++last_name_); }

  // What the first of `voters` would inherit, if they all had confirmed `before` last.
  [[nodiscard]] std::shared_ptr<const OutlineBook> inheritance(const std::vector<std::uint16_t>& voters,
                                                               Ballot before = kOld) const {
    OutlineLog next(0, kNew);
    std::vector<OutlineCopy> later = copies;
    for (const std::uint16_t voter : voters) {
      wire::Outlines message;
      message.set_ballot(kNew);
      wire::OutlineReceipt receipt;
      later[voter].receive(message, before, receipt);
      next.receive(now, allocator_id(voter), receipt);
    }
    const OutlineCopy::Last& own = later[voters.front()].last();
    return next.confirms(quorum, own) ? own.book : nullptr;
  }

  Instant now{100s};
  lease::Quorum quorum;
  OutlineLog log{0, kOld};
  std::vector<OutlineCopy> copies;
  std::vector<std::pair<NodeId, wire::Outlines>> sent;
  std::vector<std::pair<NodeId, wire::OutlineReceipt>> receipts;
  std::map<CapId, Duration> recorded;

 private:
  std::uint64_t last_name_ = 0;
  std::map<CapId, Duration> written_;
  std::set<CapId> is_on_its_way_;
};

TEST(OutlineLog, AnInheritedBookHasAllThatWasRecorded) {
  int inherited = 0;
  for (std::uint64_t seed = 0; seed < 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Dice dice(seed);
    const std::uint16_t count = dice.one_in(3) ? 5 : 3;
    Followers followers(count);
    const auto any_of = [&](std::size_t size) {
      return size - 1 - dice.below(dice.one_in(8) ? size : std::min<std::size_t>(size, 6));
    };
    for (int step = 0; step < 1500 && !HasFailure(); ++step) {
      for (int i = dice.one_in(100) ? 100 : 1; i > 0; --i) {
        if (dice.one_in(3)) followers.write(2 + dice.below(150));
      }
      followers.tick(dice.between(0s, dice.one_in(50) ? 400ms : 10ms));
      for (int i = 0; i < 5; ++i) {
        followers.deliver(any_of(followers.sent.size()));
        followers.acknowledge(any_of(followers.receipts.size()));
      }
      if (dice.one_in(100)) followers.restart(dice.below(count));

      std::vector<std::uint16_t> voters;
      for (auto next = dice.below(count); voters.size() <= count / 2U; ++next) voters.push_back(next % count);
      const auto book = followers.inheritance(voters);
      if (book == nullptr) continue;
      ++inherited;
      for (const auto& [cap, debt] : followers.recorded) {
        ASSERT_TRUE(book->caps.contains(cap));
        ASSERT_GE(book->caps.at(cap).token_debt, debt);
      }
    }
    followers.settle();
    const auto book = followers.inheritance({2, 1, 0});
    ASSERT_NE(book, nullptr);
    EXPECT_EQ(book->caps.size(), followers.recorded.size());
  }
  EXPECT_GT(inherited, 1000);
}

TEST(OutlineLog, NothingIsInheritedPastAnotherBallotOrFromAMinority) {
  Followers followers(3);
  followers.write(2);
  followers.settle();
  EXPECT_NE(followers.inheritance({1, 2}), nullptr);
  EXPECT_EQ(followers.inheritance({1, 2}, kOld + 1), nullptr);
  EXPECT_EQ(followers.inheritance({1}), nullptr);
}

TEST(OutlineLog, EveryMessageFitsADatagram) {
  Followers followers(3);
  Outline outline{.holders = std::vector<std::uint16_t>{}};
  for (CapId cap = 2; outline.holders->size() < Outline::kMostHolders; ++cap) {
    outline.holders->push_back(3000 + cap);
    followers.log.append(followers.now, {cap, outline});
  }
  for (int round = 0; round < 3; ++round) {
    followers.tick(50ms);
    for (std::size_t i = 0; i < std::min<std::size_t>(3, followers.sent.size()); ++i) {
      followers.deliver(i);
      followers.log.receive(followers.now, followers.receipts.back().first, followers.receipts.back().second);
    }
  }
  EXPECT_GT(followers.sent.size(), 100);
  for (const auto& [to, message] : followers.sent) EXPECT_LT(message.ByteSizeLong(), 1250);
}

}  // namespace
}  // namespace tidegate
