#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "base/time.h"
#include "net/endpoint.h"

namespace tidegate {

// Chooses the source address of each probe, so that answers come back to this machine. That is the route's
// own choice, unless it is on a loopback or dummy device, as with unnumbered links. Such an address may be
// anycast, so all of the machine's addresses then take turns.
class ProbeSources {
 public:
  // Nothing if there is no route.
  [[nodiscard]] std::optional<Endpoint> next(Instant now, const Endpoint& to);

 private:
  Endpoint preferred_;  // By the route, when the list was made.
  std::vector<Endpoint> sources_;
  Instant listed_at_ = kLongAgo;
  std::size_t turn_ = 0;
};

}  // namespace tidegate
