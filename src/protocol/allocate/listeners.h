#pragma once

#include <algorithm>
#include <vector>

#include "ledger/ledger.h"
#include "policy/tuning.h"

namespace tidegate {

// The servers that have had a cap's advice in answer to an ask. They drop what it calls hopeless without
// asking, so they must be told once it is much too strict. Smaller changes wait for their next ask.
class Listeners {
 public:
  void count_ask() { ++asks_; }
  void add(ServerIndex server) {
    if (server >= servers_.size()) servers_.resize(server + 1);
    servers_[server] = true;
    ++told_;
  }

  // Whether advice for this load is too like the last to be worth telling each of them again so soon. The
  // load of a thin cap is known only roughly, and each of its asks would draw new advice.
  [[nodiscard]] bool can_wait(Instant now, double load) const {
    return now < advised_at_ + tuning::kAdviceLife && asks_ < kAsksPerAdvice * told_ &&
           std::max(load, load_) < kRoughRatio * std::min(load, load_);
  }

  // There is new advice, for this load. Calls `tell` for each server that must hear of it at once.
  void follow(Instant now, double load, const auto& tell) {
    advised_at_ = now;
    load_ = load;
    asks_ = told_ = 0;
    highest_load_ = std::max(highest_load_, load);
    if (highest_load_ <= kStaleRatio * std::max(load, 1.0)) return;
    highest_load_ = load;
    for (std::size_t server = 0; server < servers_.size(); ++server) {
      if (servers_[server]) tell(static_cast<ServerIndex>(server));
    }
    if (load <= 1) servers_.clear();
  }

 private:
  // Servers ask for about twice what can pass, so advice that is off by less than this costs no bandwidth.
  static constexpr double kStaleRatio = 1.5;
  static constexpr double kRoughRatio = 1.2;  // The same where they ask sparingly.
  static constexpr std::uint32_t kAsksPerAdvice = 4;

  std::vector<bool> servers_;  // By index.
  Instant advised_at_ = kLongAgo;
  double load_ = 0;          // Then.
  double highest_load_ = 0;  // That any of them may still go by.
  std::uint32_t asks_ = 0;   // Both since then.
  std::uint32_t told_ = 0;
};

}  // namespace tidegate
