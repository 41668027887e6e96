#pragma once

#include <array>
#include <cstdint>
#include <mutex>
#include <unordered_map>

#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "base/group.h"
#include "base/published.h"
#include "base/time.h"

namespace tidegate::attach {

// A packet between two members pays one cap, and may then wait at the daemon for the other. It leaves on top
// of the first cap's later packets, so that cap must make room. This finds how much of it has waited at once.
class SecondWaits {
 public:
  // Any thread, for a packet that has left. It waited between those two ticks of the kernel's timer.
  void add(Instant now, CapId first_cap, std::uint32_t from, std::uint32_t to, std::uint32_t bytes);

  // The control thread. It visits the caps whose packets have left since the last call.
  void take(Instant now, absl::FunctionRef<void(CapId, double most_bytes)> visit);

 private:
  static constexpr std::uint32_t kTicks = 512;  // More than any packet waits, at the fastest timer.

  struct Backlog {
    std::array<float, kTicks> bytes{};  // At each tick up to `newest`.
    std::uint32_t newest = 0;
    Instant added_at = kLongAgo;
  };

  Published<bool> has_news_;
  std::mutex mutex_;
  std::unordered_map<CapId, Backlog> backlogs_;
  absl::flat_hash_map<CapId, float> peaks_;  // Since the last take().
  Instant swept_at_ = kLongAgo;
};

}  // namespace tidegate::attach
