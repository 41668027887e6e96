#include "telemetry/rates/rate_cache.h"

#include <algorithm>

namespace tidegate::telemetry {
namespace {

constexpr Duration kRestPerLine = 4us;
constexpr Duration kKeptFor = 20s;
// Older sweeps are kept up to this many caps, or 180 MB. That holds one whole sweep of the largest region.
constexpr std::size_t kMostCapsKept = 2'500'000;

}  // namespace

Duration rest_after(std::size_t lines) { return kRestPerLine * static_cast<std::int64_t>(lines); }

void RateCache::latest(Instant now, Second second, Done done) {
  const auto is_for_it = [this](const Waiting& one) {
    return one.second == latest_ || one.second == judged_;
  };
  if (now >= latest_lasts_until_ && std::ranges::none_of(waiting_, is_for_it)) latest_ = second;
  fetch(now, latest_, /*may_be_early=*/true, [this, done = std::move(done)](Instant at, const Rates& rates) {
    judged_ = std::clamp(judged_, rates.second - (rates.is_early ? kSecondsAround : 0), rates.second);
    judged_ == rates.second ? done(at, rates) : exactly(at, judged_, done);
  });
}

void RateCache::fetch(Instant now, Second second, bool may_be_early, Done done) {
  for (Kept& kept : kept_) {
    if (kept.rates.second != second || (kept.rates.is_early && !may_be_early)) continue;
    kept.used = now;
    return done(now, kept.rates);
  }
  if (const auto same = std::ranges::find(waiting_, second, &Waiting::second); same != waiting_.end())
    return same->readers.push_back(std::move(done));
  waiting_.push_back({second, {std::move(done)}});
  if (waiting_.size() == 1) start_next(now);
}

void RateCache::start_next(Instant now) {
  start_(now, waiting_.front().second, [this](Instant at, Rates rates, std::size_t lines) {
    if (rates.second == latest_ || rates.second == judged_)
      latest_lasts_until_ = std::min(std::max(latest_lasts_until_, at) + rest_after(lines), at + kKeptFor);
    for (const Done& done : waiting_.front().readers) done(at, rates);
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
