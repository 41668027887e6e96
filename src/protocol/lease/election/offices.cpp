#include "lease/election/offices.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace tidegate::lease {
namespace {

// A ballot is a counter, random bits and its owner's index. Nothing is kept on disk, so after every replica
// has restarted, the random bits are what keeps a ballot from being used twice.
constexpr Ballot kRandomValues = Ballot{1} << 24;
constexpr Ballot kCounterStep = kRandomValues * kMaxNodeIndex;

}  // namespace

void OwnOffices::stand(Instant now, ShardSet shards, Ballot highest, std::string reason) {
  const Ballot counter = std::max(highest, last_ballot_) / kCounterStep + 1;
  last_ballot_ = counter * kCounterStep + random_() % kRandomValues * kMaxNodeIndex + context_.self.index;
  last_stood_at_ = now;
  proposers_.emplace_back(now, context_, last_ballot_, shards);
  untold_reasons_.emplace_back(last_ballot_, std::move(reason));
}

void OwnOffices::give_up(Proposer& proposer, ShardSet shards, std::string_view reason) {
  shards &= proposer.shards();
  if (shards.none()) return;
  if (proposer.owner_lease().ballot != 0) {
    news_.add(fmt::format("no longer owns the slices: {} (shards {})", reason, list_of(shards)));
    ended_ |= shards;
  }
  proposer.drop(shards);
}

void OwnOffices::give_up_all(std::string_view reason) {
  for (Proposer& proposer : proposers_) give_up(proposer, kEveryShard, reason);
}

void OwnOffices::tidy() {
  proposers_.remove_if([](const Proposer& proposer) { return proposer.shards().none(); });
  std::erase_if(untold_reasons_, [&](const auto& untold) {
    const auto proposer = std::ranges::find(proposers_, untold.first, &Proposer::ballot);
    if (proposer == proposers_.end()) return true;
    if (proposer->owner_lease().ballot == 0) return false;
    news_.add(fmt::format("owns the slices of shards {} under ballot {:x}: {}", list_of(proposer->shards()),
                          untold.first, untold.second));
    return true;
  });
}

Ballots OwnOffices::ballots() const {
  Ballots ballots;
  for (const Proposer& proposer : proposers_) ballots.raise(proposer.ballot(), proposer.shards());
  return ballots;
}

std::vector<OwnerLease> OwnOffices::take_changes() {
  std::vector<OwnerLease> changes;
  if (ended_.any()) changes.push_back({.shards = std::exchange(ended_, {})});
  for (Proposer& proposer : proposers_) {
    if (auto change = proposer.take_change()) changes.push_back(std::move(*change));
  }
  return changes;
}

}  // namespace tidegate::lease
