#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <deque>
#include <functional>
#include <map>
#include <stop_token>

#include "config/feed/feed_backlog.h"
#include "config/state/machine.h"
#include "lease/voter/service.h"

namespace tidegate {

// Keeps one replica's writes to the pace at which servers apply them. See journal/write-back-pressure.md.
//
// A write waits before the log until the servers have room, so that they keep their leases, and is refused if
// that takes too long. Its answer then waits until they are about to apply it, so that it binds in time even
// if it was very large, or other replicas took the same room.
class WriteGate {
 public:
  using Submitted = std::function<void(Instant now, absl::StatusOr<wire::CommandResult> result)>;

  // Writes wait in one lane for each size, so that a flood of one size does not shut out the others.
  enum class Size : std::uint8_t { kSmall, kMedium, kHeavy };

  struct Write {
    Size size = Size::kSmall;
    std::uint64_t work = 0;      // An estimate of what it adds to the DeltaLog.
    Instant since;               // When it began to wait.
    std::stop_token called_off;  // It is then refused, if it still waits.
  };

  // Is called with OK when the write may go into the log, or else with the refusal.
  using Turn = std::function<void(Instant now, const absl::Status& status)>;

  WriteGate(const ConfigMachine& config, const LeaseService& lease)
      : config_(config), lease_(lease), backlog_(config.deltas()) {}

  [[nodiscard]] Write write_for(Instant now, const wire::Command& command) const;

  // A write that is not heavy may get its turn inside this call. Call leave() when its turn is over.
  void enter(Instant now, const Write& write, Turn turn);
  void leave(Instant now, const Write& write);

  // Wraps a write's callback, so that it gets a success only once the servers are about to apply the write.
  [[nodiscard]] Submitted hold_answer(Submitted done);

  // `heavy_may_start` has the conditions that only heavy changes must meet.
  void tick(Instant now, absl::FunctionRef<bool()> heavy_may_start);
  [[nodiscard]] Instant next_deadline() const;

 private:
  struct Waiter {
    Write write;
    Turn turn;
  };
  struct Lane {
    std::deque<Waiter> waiting;   // Oldest first.
    std::uint64_t in_flight = 0;  // The work of the writes that have had their turn and are not yet saved.
    Instant next_trickle = kLongAgo;
  };
  struct HeldAnswer {
    Instant since;
    wire::CommandResult result;
    Submitted done;
  };

  Lane& lane_of(Size size) { return lanes_.at(static_cast<std::size_t>(size)); }
  void observe_servers(Instant now);
  [[nodiscard]] bool take_room(Instant now, const Write& write);
  void release_answers(Instant now);

  const ConfigMachine& config_;
  const LeaseService& lease_;
  FeedBacklog backlog_;
  std::array<Lane, 3> lanes_;
  std::multimap<ConfigVersion, HeldAnswer> held_;
  Instant next_observation_ = kLongAgo;
  Instant next_check_ = kLongAgo;
};

}  // namespace tidegate
