#pragma once

#include <string>
#include <utility>
#include <vector>

#include "daemon/relay/dead_ends.h"
#include "daemon/relay/drop_watch.h"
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

  // If it has found since the last call that billed datagrams may have been lost, how far back. Otherwise 0.
  [[nodiscard]] Duration take_loss() { return std::exchange(loss_reach_, 0s); }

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

    Instant unproved_at = kLongAgo;  // These three follow the signs.
    Instant refused_at = kLongAgo;
    Instant dropped_at = kLongAgo;
  };

  void judge_drops(Instant now, Watched& watched);
  [[nodiscard]] bool is_forbidden(Instant now, Watched& watched);
  [[nodiscard]] static bool is_stuck(Instant now, Watched& watched);

  std::vector<Watched> hops_;
  Instant taken_at_ = kLongAgo;  // For any next hop, which may fill a link that it shares with another.
  Instant next_check_ = kLongAgo;
  std::string problem_;
  Duration loss_reach_{};
  DropWatch drop_watch_;
};

}  // namespace tidegate
