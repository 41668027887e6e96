#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstddef>

#include "base/shard_set.h"
#include "lease/terms.h"
#include "session/links.h"

namespace tidegate {

// Sends the *knocks* by which a server asks the owners for the sessions that it lacks. An owner that does not
// answer may be swamped, so it is asked again for only one shard at a time, and for the others once that has
// its session. Only a lossy path, which explains the silence, gets all knocks again.
class Knocker {
 public:
  Knocker(const LeaseTerms& terms, Links& links) : terms_(terms), links_(links) {}

  void set_gap(Duration gap) { gap_ = gap; }

  void want(Instant now, ShardId shard);
  void forget(ShardId shard);

  // The shard has its session. Returns how long that took.
  [[nodiscard]] Duration note_session(Instant now, ShardId shard);

  [[nodiscard]] Instant wanted_since(ShardId shard) const {
    return wanted_[shard] ? wanted_since_.at(shard) : kNever;
  }

  wire::Knock& knock(const OwnerRoute& route, ShardId shard);

  // `add_holdings` is called for each knock on a lossy path.
  void tick(Instant now, absl::FunctionRef<void(ShardId, wire::Knock&)> add_holdings);
  [[nodiscard]] Instant next_deadline() const {
    if (due_.any()) return kLongAgo;
    return wanted_.any() ? retry_at_ : kNever;
  }

 private:
  const LeaseTerms& terms_;
  Links& links_;
  Duration gap_{};
  ShardSet wanted_;
  ShardSet due_;      // At once.
  ShardSet retried_;  // Since their owner last answered.
  Instant retry_at_ = kLongAgo;
  std::size_t retries_ = 0;
  std::array<Instant, kMaxShards> wanted_since_{};
};

}  // namespace tidegate
