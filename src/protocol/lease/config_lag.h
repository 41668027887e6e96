#pragma once

#include <cstdint>

#include "lease/timing.h"

namespace tidegate::lease {

// Whether a replica has lacked, for over kMaxConfigLag, a version that other nodes go on showing it.
class ConfigLag {
 public:
  void shown(Instant now, std::uint64_t version, std::uint64_t applied) {
    if (version <= applied) return;
    if (missing_ <= applied || now - shown_at_ > kMaxConfigLag) {
      missing_ = version;
      since_ = now;
    }
    shown_at_ = now;
  }

  [[nodiscard]] bool is_behind(Instant now, std::uint64_t applied) const {
    return missing_ > applied && now - since_ > kMaxConfigLag && now - shown_at_ <= kMaxConfigLag;
  }

 private:
  std::uint64_t missing_ = 0;
  Instant since_ = kLongAgo;
  Instant shown_at_ = kLongAgo;
};

}  // namespace tidegate::lease
