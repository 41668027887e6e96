#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "lease/timing.h"

namespace tidegate::lease {

// Whether a replica has lacked, for over kMaxConfigLag, a version that other nodes go on showing it.
class ConfigLag {
 public:
  void shown(Instant now, std::uint64_t version, std::uint64_t applied) {
    if (version <= applied) return;
    if (now - shown_at_ > kMaxConfigLag) missing_.clear();
    shown_at_ = now;
    // Of those that are overdue, the newest stands for all.
    while (!missing_.empty() &&
           (missing_[0].version <= applied || (missing_.size() > 1 && missing_[1].is_overdue(now))))
      missing_.pop_front();
    if (!missing_.empty() && version <= missing_.back().version) return;
    if (missing_.empty() || now >= missing_.back().since + kHeartbeatGap) missing_.push_back({.since = now});
    missing_.back().version = version;
  }

  [[nodiscard]] bool is_behind(Instant now, std::uint64_t applied) const {
    const auto oldest = std::ranges::upper_bound(missing_, applied, {}, &Missing::version);
    return oldest != missing_.end() && oldest->is_overdue(now) && now - shown_at_ <= kMaxConfigLag;
  }

 private:
  struct Missing {
    std::uint64_t version = 0;
    Instant since;

    [[nodiscard]] bool is_overdue(Instant now) const { return now - since > kMaxConfigLag; }
  };

  std::deque<Missing> missing_;  // Oldest first. Each version is timed from when it was first shown.
  Instant shown_at_ = kLongAgo;
};

}  // namespace tidegate::lease
