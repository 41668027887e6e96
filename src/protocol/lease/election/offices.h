#pragma once

#include <cstdint>
#include <list>
#include <random>
#include <string>
#include <string_view>
#include <vector>

#include "base/news.h"
#include "lease/ballots.h"
#include "lease/election/proposer.h"

namespace tidegate::lease {

// The ballots that this replica stands with, each for other shards. Shards are never added to a ballot, so a
// replica that takes more gets one more ballot, and the shards that it had notice nothing.
class OwnOffices {
 public:
  OwnOffices(const Proposer::Context& context, std::uint64_t seed, News& news)
      : context_(context), random_(seed), news_(news) {}

  // With a ballot above `highest` and above all that it has used. `reason` is for the log.
  void stand(Instant now, ShardSet shards, Ballot highest, std::string reason);
  void give_up(Proposer& proposer, ShardSet shards, std::string_view reason);
  void give_up_all(std::string_view reason);

  // Forgets the ballots that have no shard left, and logs those that have been won.
  void tidy();

  [[nodiscard]] std::list<Proposer>& proposers() { return proposers_; }
  [[nodiscard]] const std::list<Proposer>& proposers() const { return proposers_; }
  [[nodiscard]] Ballots ballots() const;
  [[nodiscard]] Instant last_stood_at() const { return last_stood_at_; }

  // The owner leases that have changed since the last call. One without a ballot ends that of its shards.
  [[nodiscard]] std::vector<OwnerLease> take_changes();

 private:
  Proposer::Context context_;
  std::mt19937_64 random_;
  News& news_;
  std::list<Proposer> proposers_;
  std::vector<std::pair<Ballot, std::string>> untold_reasons_;
  Ballot last_ballot_ = 0;
  Instant last_stood_at_ = kLongAgo;
  ShardSet ended_;
};

}  // namespace tidegate::lease
