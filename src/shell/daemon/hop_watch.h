#pragma once

#include <atomic>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "daemon/background_thread.h"
#include "daemon/next_hop.h"

namespace tidegate {

// Finds out whether datagrams can leave this machine for its next hops, and logs why not. Recovery does not
// wait for packets: routers send none to a server that is not ready.
class HopWatch {
 public:
  explicit HopWatch(const std::vector<NextHop>& hops);

  // Call it in every round.
  [[nodiscard]] bool can_send(Instant now);

 private:
  struct Watched {
    const NextHop& hop;
    Instant refused_since = kNever;  // Nothing has been taken since.
    Instant forbidden_until = kLongAgo;

    std::atomic<bool> looking = false;  // The thread has the next two.
    bool traced = false;
    Instant unresolved_since = kNever;
  };

  [[nodiscard]] static bool is_forbidden(Instant now, Watched& watched);
  static void look_at_neighbour(Instant now, Watched& watched);

  std::deque<Watched> hops_;
  Instant next_check_ = kLongAgo;
  std::string problem_;
  std::optional<BackgroundThread> thread_;  // For the kernel's tables, whose lock may be held for long.
};

}  // namespace tidegate
