#include "telemetry/rates/rate_cache.h"

#include <algorithm>

namespace tidegate::telemetry {
namespace {

constexpr Duration kRestPerLine = 4us;
constexpr Duration kKeptFor = 20s;
// Older sweeps are kept up to this many caps, or 160 MB. That holds one whole sweep of the largest region.
constexpr std::size_t kMostCapsKept = 2'500'000;

}  // namespace

Duration rest_after(std::size_t lines) { return kRestPerLine * static_cast<std::int64_t>(lines); }

void RateCache::latest(Instant now, Second second, Done done) {
  if (now >= latest_lasts_until_ && std::ranges::count(waiting_, latest_, &Waiting::second) == 0)
    latest_ = second;
  exactly(now, latest_, std::move(done));
}

void RateCache::exactly(Instant now, Second second, Done done) {
  for (Kept& kept : kept_) {
    if (kept.rates.second != second) continue;
    kept.used = now;
    return done(kept.rates);
  }
  if (const auto same = std::ranges::find(waiting_, second, &Waiting::second); same != waiting_.end())
    return same->readers.push_back(std::move(done));
  waiting_.push_back({second, {std::move(done)}});
  if (waiting_.size() == 1) start_next(now);
}

void RateCache::start_next(Instant now) {
  start_(now, waiting_.front().second, [this](Instant at, Rates rates, std::size_t lines) {
    if (rates.second == latest_) latest_lasts_until_ = at + std::min(rest_after(lines), kKeptFor);
    for (const Done& done : waiting_.front().readers) done(rates);
    waiting_.pop_front();
    std::ranges::sort(kept_, std::greater{}, &Kept::used);
    std::size_t caps = 0;
    kept_.erase(
        std::ranges::find_if(
            kept_, [&](const Kept& kept) { return (caps += kept.rates.caps.size()) > kMostCapsKept; }),
        kept_.end());
    rates.caps.shrink_to_fit();
    kept_.push_back({std::move(rates), at});
    if (!waiting_.empty()) start_next(at);
  });
}

void RateCache::forget_unused(Instant now) {
  std::erase_if(kept_, [&](const Kept& kept) { return now >= kept.used + kKeptFor; });
}

}  // namespace tidegate::telemetry
