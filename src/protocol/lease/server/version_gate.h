#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace tidegate::lease {

// The latest of a peer's instants, each of which counts only once this server has applied the configuration
// version that came with it.
class VersionGate {
 public:
  // A waiting offer is kept rather than replaced by one for a later version, or a server that follows a
  // stream of changes closely would never catch up with any.
  void offer(std::uint64_t version, Instant instant, std::uint64_t applied) {
    advance(applied);
    if (version <= applied) {
      passed_ = std::max(passed_, instant);
    } else if (waiting_ == kLongAgo || version <= waiting_version_) {
      if (waiting_ == kLongAgo) waiting_version_ = version;
      waiting_ = std::max(waiting_, instant);
    }
  }

  void advance(std::uint64_t applied) {
    if (waiting_version_ > applied) return;
    passed_ = std::max(passed_, waiting_);
    waiting_ = kLongAgo;
  }

  [[nodiscard]] Instant passed() const { return passed_; }

 private:
  Instant passed_ = kLongAgo;
  Instant waiting_ = kLongAgo;
  std::uint64_t waiting_version_ = 0;
};

}  // namespace tidegate::lease
