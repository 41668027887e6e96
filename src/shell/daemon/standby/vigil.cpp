#include "daemon/standby/vigil.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "absl/strings/numbers.h"
#include "absl/strings/str_split.h"

namespace tidegate::standby {
namespace {

// Processes that are stopped together do not go on at the same instant.
constexpr Duration kStoppedPatience = 4ms;

// A thread may wait for a lock whose holder waits for a processor.
constexpr Duration kBlockedPatience = 100ms;

// Its lease is over by then, and its estate is still good.
constexpr Duration kSilentPatience = 500ms;

constexpr unsigned kMostDoublings = 4;

}  // namespace

ThreadState parse_thread_state(std::string_view stat) {
  constexpr std::size_t kFlagsAt = 6;                  // Counted from the state.
  constexpr std::uint32_t kEndingFlags = 0x4 | 0x400;  // PF_EXITING, and PF_SIGNALED while it dumps its core.
  const std::size_t name_end = stat.rfind(") ");
  if (name_end == std::string_view::npos) return ThreadState::kDying;
  const std::vector<std::string> fields = absl::StrSplit(std::string(stat.substr(name_end + 2)), ' ');
  std::uint32_t flags = 0;
  if (fields.size() > kFlagsAt && absl::SimpleAtoi(fields[kFlagsAt], &flags) && (flags & kEndingFlags) != 0)
    return ThreadState::kDying;
  if (fields.front() == "T") return ThreadState::kStopped;
  return fields.front() == "R" ? ThreadState::kRunnable : ThreadState::kBlocked;
}

std::optional<ThreadState> Vigil::look(Instant now, const Signs& signs,
                                       absl::FunctionRef<ThreadState()> read_state) {
  const Duration watched = std::min(now - std::exchange(looked_at_, now), 2 * kLookGap);
  if (std::exchange(turns_, signs.turns) != signs.turns) {
    state_ = ThreadState::kRunnable;
    silence_ = in_state_ = 0s;
    return std::nullopt;
  }
  const ThreadState state = read_state();
  in_state_ = std::exchange(state_, state) == state ? in_state_ + watched : 0s;
  silence_ += watched;
  const unsigned caution =
      1U << (signs.can_hand_over ? std::min(signs.stalls, kMostDoublings) : kMostDoublings);
  const bool stands_still = (state == ThreadState::kStopped && in_state_ >= kStoppedPatience) ||
                            (state == ThreadState::kBlocked && in_state_ >= caution * kBlockedPatience);
  const bool is_time = state == ThreadState::kDying || silence_ >= caution * kSilentPatience ||
                       (stands_still && signs.can_hand_over);
  return is_time ? std::optional(state) : std::nullopt;
}

bool Vigil::should_wake() const {
  return state_ == ThreadState::kBlocked && in_state_ >= kBlockedPatience / 5;
}

}  // namespace tidegate::standby
