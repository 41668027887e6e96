#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <vector>

#include "base/time.h"
#include "net/endpoint.h"

namespace tidegate {

// Chooses the source address of each probe, so that answers come back to this machine. That is the route's
// own choice, unless it is on a loopback or dummy device, as with unnumbered links. Such an address may be
// anycast, so all of the machine's addresses then take turns.
//
// Listing them waits for a lock of the whole kernel, which others may hold for seconds. So another thread
// does that.
class ProbeSources {
 public:
  // Nothing if there is no route.
  [[nodiscard]] std::optional<Endpoint> next(Instant now, const Endpoint& to);

 private:
  struct Listing;

  std::shared_ptr<Listing> listing_;  // Until its result is taken.
  std::vector<Endpoint> sources_;     // The route's choice comes first.
  Instant listed_at_ = kLongAgo;
  std::size_t turn_ = 0;
};

}  // namespace tidegate
