#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <map>
#include <vector>

#include "lease/quorum.h"
#include "node/outlines/copy.h"

namespace tidegate {

// Brings the outlines of one shard's owner to every replica, its own included, in order. A copy that is new,
// or has long been silent, starts afresh: the whole book is added to the log again.
class OutlineLog {
 public:
  using Send = absl::FunctionRef<void(NodeId, const wire::Outlines&)>;

  OutlineLog(ShardId shard, Ballot ballot) : shard_(shard), ballot_(ballot) {}

  [[nodiscard]] Ballot ballot() const { return ballot_; }

  void append(Instant now, OutlineEntry entry);
  void receive(Instant now, NodeId from, const wire::OutlineReceipt& receipt);
  void tick(Instant now, const lease::Quorum& quorum, Send send);
  [[nodiscard]] Instant next_deadline() const { return deadline_; }

  // The caps whose entries have reached a majority since the last call.
  [[nodiscard]] std::vector<CapId> take_recorded(const lease::Quorum& quorum);

  // Whether a majority has just answered so soon that a wait for it costs a cap little.
  [[nodiscard]] bool is_prompt(const lease::Quorum& quorum) const;

  // Whether a majority shows that the last owner can have acted on nothing that `own` lacks.
  [[nodiscard]] bool confirms(const lease::Quorum& quorum, const OutlineCopy::Last& own) const;

 private:
  struct Item {
    OutlineEntry entry;
    bool is_repeated = false;
  };
  struct Follower {
    std::uint64_t copy = 0;  // Its name; 0 while it is not following.
    std::uint64_t start = 0;
    std::uint64_t whole_from = 0;
    std::uint64_t sent = 0;
    std::uint64_t received = 0;  // It is below `start` until the copy has begun there.
    Instant sent_at = kLongAgo;
    Instant progress_at = kLongAgo;
    bool is_prompt = false;
    Ballot last_ballot = 0;
    std::uint64_t last_position = 0;
  };

  [[nodiscard]] std::uint64_t end() const { return first_ + items_.size(); }
  void restart(Follower& follower, std::uint64_t copy);
  void send_next(Instant now, NodeId to, Follower& follower, Send send);
  [[nodiscard]] bool is_majority(const lease::Quorum& quorum,
                                 absl::FunctionRef<bool(const Follower&)> counts) const;

  ShardId shard_;
  Ballot ballot_;
  OutlineBook book_;  // With all entries applied.
  std::deque<Item> items_;
  std::uint64_t first_ = 1;     // The position of the first item.
  std::uint64_t recorded_ = 1;  // A majority has all before this.
  std::map<NodeId, Follower> followers_;
  Instant deadline_ = kLongAgo;
};

}  // namespace tidegate
