#pragma once

#include <string>
#include <vector>

#include "daemon/relay/dead_ends.h"
#include "daemon/relay/next_hop.h"
#include "daemon/relay/path_probe.h"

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
    DeadEnds dead_ends{hop};
    PathProbe probe{hop};
    Instant refused_since = kNever;  // Nothing has been taken since.
    Instant forbidden_until = kLongAgo;

    Instant stuck_since = kNever;  // The outlets are traced meanwhile.
    bool knocking = false;
    Instant trusted_until = kLongAgo;
  };

  [[nodiscard]] bool is_forbidden(Instant now, Watched& watched);
  [[nodiscard]] static bool is_stuck(Instant now, Watched& watched);

  std::vector<Watched> hops_;
  Instant taken_at_ = kLongAgo;  // For any next hop, which may fill a link that it shares with another.
  Instant next_check_ = kLongAgo;
  std::string problem_;
};

}  // namespace tidegate
