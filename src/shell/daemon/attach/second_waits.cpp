#include "daemon/attach/second_waits.h"

#include <algorithm>

namespace tidegate::attach {
namespace {

constexpr Duration kMemory = 1s;

}  // namespace

void SecondWaits::add(Instant now, CapId first_cap, std::uint32_t from, std::uint32_t to,
                      std::uint32_t bytes) {
  const std::scoped_lock lock(mutex_);
  Backlog& backlog = backlogs_[first_cap];
  if (std::exchange(backlog.added_at, now) < now - kMemory) backlog = {.newest = to, .added_at = now};
  while (static_cast<std::int32_t>(to - backlog.newest) > 0) backlog.bytes[++backlog.newest % kTicks] = 0;

  float& peak = peaks_[first_cap];
  for (std::uint32_t back = 0; back < std::min(to - from, kTicks); ++back)
    peak = std::max(peak, backlog.bytes[(to - back) % kTicks] += static_cast<float>(bytes));
  has_news_.update(true);
}

void SecondWaits::take(Instant now, absl::FunctionRef<void(CapId, double)> visit) {
  if (!has_news_.get()) return;
  std::unique_lock lock(mutex_);
  has_news_.set(false);
  const auto peaks = std::exchange(peaks_, {});
  if (now >= swept_at_ + kMemory) {
    std::erase_if(backlogs_, [&](const auto& entry) { return entry.second.added_at < now - kMemory; });
    swept_at_ = now;
  }
  lock.unlock();
  for (const auto& [cap, bytes] : peaks) visit(cap, bytes);
}

}  // namespace tidegate::attach
