#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/ring.h"
#include "datapath/queues.h"

namespace tidegate {

// The order in which queues ask. Groups take turns, however many queues and ceilings each has, and one that
// had nothing to ask for goes before those that have had a turn already.
class AskOrder {
 public:
  struct Turn {
    GroupId group = kNoGroup;
    QueueKey queue;
    Instant behind_since;  // The group has had turns since then, and never got to the end of its queues.
  };

  void add(GroupId group, QueueKey queue);
  [[nodiscard]] bool empty() const { return queues_ == 0; }

  // Takes out the queue whose turn it is. Requires one.
  [[nodiscard]] Turn next(Instant now);

  // Puts it back, as the turn was too short.
  void again(const Turn& turn);

 private:
  struct Asker {
    Ring<QueueKey> queues;
    Instant behind_since = kNever;
  };

  absl::flat_hash_map<GroupId, Asker> askers_;  // Each is in one of the two lines.
  Ring<GroupId> fresh_;
  Ring<GroupId> served_;
  std::size_t queues_ = 0;
  Instant last_turn_at_ = kLongAgo;
  Instant resumed_at_ = kLongAgo;
};

}  // namespace tidegate
