#include "daemon/reminders.h"

#include <algorithm>
#include <thread>
#include <utility>

#include "net/clock.h"

namespace tidegate {
namespace {

constexpr Duration kNap = 50us;
constexpr Duration kLongestSpin = 2ms;        // A data plane's control thread runs every millisecond.
constexpr std::uint64_t kDoubt = UINT64_MAX;  // In place of a count of rings.

}  // namespace

void Reminders::answer() {
  bell_.answer([this] { transport_.read_reminders(); });
  follow_wall_clock();
}

// The doubt shows before the jump is forgotten, so that no thread sees neither.
void Reminders::follow_wall_clock() {
  const bool jumped = wall_clock_.follow([this] { in_doubt_ = true; });
  if (!in_doubt_) return;
  in_doubt_ = node_.judge_clock(local_now(), jumped);
  transport_.flush();
}

bool Reminders::rule_out_pause(bool has_reminders) {
  if (has_reminders) transport_.read_reminders();
  follow_wall_clock();
  return !in_doubt_ && !(has_reminders && transport_.has_reminders());
}

bool Reminders::nap_if_in_doubt() const {
  if (!is_in_doubt()) return false;
  std::this_thread::sleep_for(kNap);
  return true;
}

// The node's own thread must not wait for the replicas: its lease would run down meanwhile.
bool Reminders::sleep_until_read(Instant until) {
  return threaded_ ? wait(until, bell_.rings(), kNap) : spin_until_read(until, waited_for_);
}

bool Reminders::spin_until_read(Instant until, std::uint64_t& waited_for) {
  const std::optional<std::uint64_t> rings = bell_.rings();
  const bool answered = rings && bell_.is_answered(*rings);
  const std::optional<std::uint64_t> cause = is_in_doubt() ? kDoubt : rings;
  const bool again = cause && std::exchange(waited_for, *cause) == *cause;
  if (answered && cause != kDoubt) return true;
  return wait(again ? kLongAgo : std::min(until, local_now() + kLongestSpin), rings, 0s);
}

// The doubt is looked at last, since reading a reminder may raise it.
bool Reminders::wait(Instant until, std::optional<std::uint64_t> rings, Duration nap) {
  while ((rings ? !bell_.is_answered(*rings) : transport_.has_reminders()) || is_in_doubt()) {
    if (!threaded_) {
      if (!rings) transport_.read_reminders();
      answer();
      if (!in_doubt_) return true;
    }
    if (local_now() >= until) return false;
    if (nap > 0s) std::this_thread::sleep_for(nap);
  }
  return true;
}

}  // namespace tidegate
