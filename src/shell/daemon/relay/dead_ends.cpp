#include "daemon/relay/dead_ends.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bitset>

namespace tidegate {
namespace {

// The kernel asks once a second, and one question may be lost.
constexpr Duration kDeadAfter = 1100ms;

// A long queue raises the suspicion all the time, and each knock joins it.
constexpr Duration kTrustedFor = 2s;

}  // namespace

void DeadEnds::follow(Instant now) {
  std::bitset<NextHop::kOutlets> suspects = hop_.signs().suspects.exchange(0);
  // Any may have to stand in, though it has had no traffic.
  if (std::ranges::min(trials_, {}, &Trial::began).began != kNever) suspects.set();
  std::bitset<NextHop::kOutlets> dead;
  for (std::size_t index = 0; index < trials_.size(); ++index) {
    Trial& trial = trials_[index];
    if (trial.began == kNever) {
      if (!suspects[index] || now < trial.trusted_until) continue;
      trial = {.began = now, .stamps = hop_.outlet(index).count_stamps()};
    }
    if (!hop_.knock_for_stamp(index) || hop_.outlet(index).count_stamps() != trial.stamps)
      trial = {.trusted_until = now + kTrustedFor};
    dead[index] = trial.began <= now - kDeadAfter;
  }
  if (hop_.signs().dead_ends.exchange(dead.to_ullong()) == 0 && dead.any()) {
    spdlog::warn("a gateway to the next hop {} does not answer; its flows take other source ports",
                 hop_.address().to_string());
  }
}

}  // namespace tidegate
