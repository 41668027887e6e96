#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>
#include <vector>

#include "absl/status/status.h"
#include "base/time.h"

namespace tidegate::admin {

// Shares one replica among its customers' calls. Each customer runs one at a time, for at most half of the
// time, and all together leave room for the operator's. It reads no clock, and takes no lock.
class CustomerTurns {
 public:
  static constexpr std::size_t kMostOpen = 8;      // Of one customer's calls.
  static constexpr std::size_t kMostRunning = 16;  // Of all customers'. The hub takes twice as many.

  using Start = std::function<void()>;
  struct Call {
    std::uint64_t customer = 0;
    bool only_waits = false;  // For events. It needs no turn.
  };

  explicit CustomerTurns(std::size_t most_waiting) : most_waiting_(most_waiting) {}

  // Unless it refuses the call, `start` is among what some later take_due() returns. Then call leave() once.
  [[nodiscard]] absl::Status enter(Instant now, Call call, Start start);
  void leave(Instant now, Call call);
  [[nodiscard]] std::vector<Start> take_due(Instant now);

 private:
  struct Account {
    Instant paid_until = kLongAgo;  // By then, the time that its calls took is made up for.
    Instant running_since = kNever;
    std::size_t open = 0;
  };

  std::size_t most_waiting_;
  std::map<std::uint64_t, Account> accounts_;
  std::list<std::pair<Call, Start>> queue_;
  std::size_t running_ = 0;
  std::size_t waiting_ = 0;
  Instant next_sweep_ = kLongAgo;
};

}  // namespace tidegate::admin
