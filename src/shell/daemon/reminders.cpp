#include "daemon/reminders.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "net/clock.h"

namespace tidegate {
namespace {

constexpr Duration kNap = 50us;
constexpr Duration kLongestSpin = 2ms;  // A data plane's control thread runs every millisecond.

}  // namespace

void Reminders::answer() {
  bell_.answer([this] { transport_.read_reminders(); });
}

bool Reminders::sleep_until_read(Instant until) { return wait(until, bell_.rings(), kNap); }

bool Reminders::spin_until_read(Instant until, std::uint64_t& waited_for) {
  const std::optional<std::uint64_t> rings = bell_.rings();
  if (rings && bell_.is_answered(*rings)) return true;
  const bool again = rings && std::exchange(waited_for, *rings) == *rings;
  return wait(again ? kLongAgo : std::min(until, local_now() + kLongestSpin), rings, 0s);
}

bool Reminders::wait(Instant until, std::optional<std::uint64_t> rings, Duration nap) {
  while (rings ? !bell_.is_answered(*rings) : transport_.has_reminders()) {
    if (!threaded_) {
      rings ? answer() : transport_.read_reminders();
      return true;
    }
    if (local_now() >= until) return false;
    if (nap > 0s) std::this_thread::sleep_for(nap);
  }
  return true;
}

}  // namespace tidegate
