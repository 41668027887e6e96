#include "lease/tally.h"

namespace tidegate::lease {

void Tally::add(std::uint16_t server, Instant until) {
  if (server >= by_server_.size()) by_server_.resize(server + 1, kLongAgo);
  Instant& known = by_server_[server];
  if (until <= known) return;
  longest_.erase({known, server});
  known = until;
  longest_.emplace(until, server);
  if (longest_.size() > needed_) longest_.erase(longest_.begin());
}

}  // namespace tidegate::lease
