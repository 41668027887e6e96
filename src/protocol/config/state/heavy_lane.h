#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <deque>
#include <functional>
#include <optional>

#include "absl/status/status.h"
#include "base/time.h"

namespace tidegate {

// Lets one replica's heavy changes into the log one at a time, each once the other nodes have followed the
// last. A flood of them would otherwise leave the servers too far behind to renew their leases, and hold up
// every other change.
//
// Each replica has a lane of its own. So a change says which heavy change it follows, and one that another
// replica's has overtaken goes back to the head of its lane.
class HeavyLane {
 public:
  // Is called with OK at its turn, after which the lane waits for leave() or go_back(). Or with why it has
  // none.
  using Turn = std::function<void(Instant now, const absl::Status& status)>;

  void enter(Instant now, Turn turn);
  void leave(Instant now);
  void go_back(Instant now);

  // The present turn was of use, so the time that it has taken does not count as waiting.
  void excuse_turn(Instant now) { occupant_.value().since += now - turn_began_; }

  // Nobody gets a turn while servers make room. For servers that only lag, there is a limit.
  enum class Servers : std::uint8_t { kReady, kLagging, kMakingRoom };
  void tick(Instant now, absl::FunctionRef<Servers()> servers);
  [[nodiscard]] Instant next_deadline() const { return waiting_.empty() ? kNever : next_check_; }

 private:
  struct Waiter {
    Instant since;
    Turn turn;
  };

  std::deque<Waiter> waiting_;
  std::optional<Waiter> occupant_;
  Instant turn_began_;
  Instant held_since_ = kNever;  // For the servers alone.
  Instant next_check_ = kLongAgo;
};

}  // namespace tidegate
