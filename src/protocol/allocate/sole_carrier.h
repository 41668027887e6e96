#pragma once

#include "ledger/ledger.h"
#include "policy/tuning.h"

namespace tidegate {

// Knows whether all of a cap's traffic has lately been on one server.
class SoleCarrier {
 public:
  // The server has traffic. Returns whether another had the cap to itself until now.
  bool note(Instant now, ServerIndex server) {
    const bool is_other = server != last_ && now < last_at_ + tuning::kSharedMemory;
    const bool intrudes = is_other && is(now, last_);
    if (is_other) other_at_ = last_at_;
    last_ = server;
    last_at_ = now;
    return intrudes;
  }

  [[nodiscard]] bool is(Instant now, ServerIndex server) const {
    return server == last_ && now >= other_at_ + tuning::kSharedMemory;
  }

 private:
  Instant last_at_ = kLongAgo;
  Instant other_at_ = kLongAgo;  // When a server other than the last had traffic.
  ServerIndex last_ = 0;
};

}  // namespace tidegate
