#pragma once

#include <atomic>
#include <cstddef>
#include <deque>
#include <memory>

#include "base/time.h"
#include "config/delta_log.h"

namespace tidegate {

// The deltas that a server has fetched and not yet applied.
//
// A server that has missed changes for long must not go by the versions in between: a later one may have
// undone theirs long ago. So it *gathers* deltas until it has a version that was lately the newest, and its
// table is *provisional* while it applies them. If its source goes away first, the old table stays in force.
class DeltaQueue {
 public:
  struct Incoming {
    DeltaPieces pieces;
    wire::Delta delta;  // Empty if they are malformed.
    std::atomic<bool> parsed = false;

    void parse();
  };

  // Only while none is due.
  void add(std::shared_ptr<Incoming> incoming) { deltas_.push_back(std::move(incoming)); }

  // The deltas reach `fetched`, and their source has `newest`. Makes them due, unless the server is
  // `out_of_date` and must gather more.
  void offer(Instant now, ConfigVersion fetched, ConfigVersion newest, bool out_of_date);

  // Makes the first so many due, as they lead to a version that a peer goes by, and forgets the others.
  void settle_for(std::size_t count);

  [[nodiscard]] std::size_t gathered() const { return due_ ? 0 : deltas_.size(); }
  [[nodiscard]] bool is_due() const { return due_; }

  // The first that is due, or null if there is none or it must wait to be parsed.
  [[nodiscard]] Incoming* next();
  void pop(ConfigVersion version);  // Its own.
  void clear() { *this = {}; }

  // From when next() returns the first delta that changes the live table until the last such is popped, if
  // there are several.
  [[nodiscard]] bool is_provisional() const { return provisional_; }

 private:
  std::deque<std::shared_ptr<Incoming>> deltas_;
  bool due_ = false;
  bool must_look_ahead_ = false;
  bool provisional_ = false;
  ConfigVersion first_live_ = 0;
  ConfigVersion last_live_ = 0;
  ConfigVersion goal_ = 0;
  Instant goal_set_at_ = kLongAgo;
};

}  // namespace tidegate
