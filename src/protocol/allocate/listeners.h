#pragma once

#include <algorithm>
#include <vector>

#include "ledger/ledger.h"

namespace tidegate {

// The servers that have had a cap's advice in answer to an ask. They drop what it calls hopeless without
// asking, so they must be told once it is much too strict. Smaller changes wait for their next ask.
class Listeners {
 public:
  void add(ServerIndex server) {
    if (server >= servers_.size()) servers_.resize(server + 1);
    servers_[server] = true;
  }

  // There is new advice, for this load. Calls `tell` for each server that must hear of it at once. All
  // must when a second address turns up, as they would go on dropping its packets like the first one's.
  void follow(double load, bool is_newly_shared, const auto& tell) {
    highest_load_ = std::max(highest_load_, load);
    if (!is_newly_shared && highest_load_ <= kStaleRatio * std::max(load, 1.0)) return;
    highest_load_ = load;
    for (std::size_t server = 0; server < servers_.size(); ++server) {
      if (servers_[server]) tell(static_cast<ServerIndex>(server));
    }
    if (load <= 1) servers_.clear();
  }

 private:
  // Servers ask for about twice what can pass, so advice that is off by less than this costs no bandwidth.
  static constexpr double kStaleRatio = 1.5;

  std::vector<bool> servers_;  // By index.
  double highest_load_ = 0;    // That any of them may still go by.
};

}  // namespace tidegate
