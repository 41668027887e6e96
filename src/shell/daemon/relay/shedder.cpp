#include "daemon/relay/shedder.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace tidegate {
namespace {

constexpr std::size_t kMostSources = 16 * kMostShedRules;

// A source's past fades over this time, and the thread watches for as long after it has last had too much.
constexpr Duration kMemory = 1s;
constexpr Duration kFullMemory = 4 * kMemory;

constexpr Duration kCatchUpTime = 500ms;  // For a backlog.
constexpr double kFirstGrowth = 0.04;     // It doubles in each period, which makes up for a stall.
constexpr double kCostOfReading = 0.4;    // As a part of that of forwarding.

constexpr std::uint32_t kKeptOfSuspects = ShedRule::kAll / 4;

double part_dropped(std::uint32_t kept) { return 1 - static_cast<double>(kept) / ShedRule::kAll; }

}  // namespace

void Shedder::begin(Instant now, const Socket& socket) {
  reviewed_at_ = needed_at_ = now;
  socket_ = socket;
}

bool Shedder::note(Instant now, const Sample& sample) {
  if (sources_.size() == kMostSources && !sources_.contains(sample.key)) return sample.is_full;
  Source& source = sources_[sample.key];
  source.packets += source.weight;
  source.shares += source.weight * sample.share;
  filtered_ += source.weight - 1;
  if (sample.is_full) source.full_until = now + kFullMemory;
  return now < source.full_until;
}

void Shedder::count(std::size_t read, std::size_t shed) {
  read_ += static_cast<double>(read);
  shed_ += static_cast<double>(shed);
}

bool Shedder::review(Instant now, const Socket& socket) {
  const Duration span = now - std::exchange(reviewed_at_, now);
  // While a backlog grows, the packets that are read came in a shorter time.
  const Duration arrivals = std::max(span - (socket.age - socket_.age), span / 8);
  const double offered = read_ / to_seconds(arrivals) + (socket.drops - socket_.drops) / to_seconds(span);
  follow_budget(span, socket);
  follow_sources(now, span, offered);
  socket_ = socket;
  read_ = shed_ = filtered_ = 0;

  const double excess = budget_ > 0 ? offered - budget_ : 0;
  const std::vector<ShedRule> last = std::exchange(rules_, choose_rules(now, excess));
  for (const ShedRule& rule : rules_)
    sources_[rule.key].weight = static_cast<double>(ShedRule::kAll) / rule.kept;
  if (socket.is_behind || !rules_.empty()) needed_at_ = now;
  if (now > needed_at_ + kMemory) *this = {};
  return rules_ != last;
}

// Only a thread that is behind shows what it can carry. Until it first is, there is no budget.
void Shedder::follow_budget(Duration span, const Socket& socket) {
  if (socket.is_behind) {
    const double carried = (read_ - (1 - kCostOfReading) * shed_) / to_seconds(span);
    const double spare = 1 - std::min(0.5, to_seconds(socket.age) / to_seconds(kCatchUpTime));
    budget_ = std::max(spare * carried, budget_ / 2);
    growth_ = kFirstGrowth;
  } else {
    budget_ *= 1 + std::exchange(growth_, std::min(1.0, 2 * growth_));
  }
}

// A full socket drops from all sources alike, so each has the same part of what is offered as of what is
// seen.
void Shedder::follow_sources(Instant now, Duration span, double offered) {
  const double rate_per_packet = offered / std::max(1.0, read_ + filtered_);
  const double fading = std::exp(-to_seconds(span) / to_seconds(kMemory));
  for (auto& [key, source] : sources_) {
    const double rate = rate_per_packet * std::exchange(source.packets, 0);
    source.rate = source.rate == 0 ? rate : (source.rate + rate) / 2;
    source.shares *= fading;
    source.weight = 1;
  }
  // Light sources make room, or a scan would hide the heavy ones that come after it.
  const double least_rate = sources_.size() == kMostSources ? 2 * offered / kMostSources : 1;
  absl::erase_if(sources_, [&](const auto& entry) {
    return entry.second.rate < least_rate && (least_rate > 1 || now >= entry.second.full_until);
  });
}

std::vector<ShedRule> Shedder::choose_rules(Instant now, double excess) const {
  if (excess <= 0) return {};
  using Entry = decltype(sources_)::value_type;
  std::vector<const Entry*> full;
  std::vector<const Entry*> suspects;
  for (const Entry& entry : sources_) (now < entry.second.full_until ? full : suspects).push_back(&entry);
  std::ranges::sort(full, std::greater{}, [](const Entry* entry) { return entry->second.rate; });
  std::ranges::sort(suspects, std::greater{}, [](const Entry* entry) { return entry->second.shares; });
  full.resize(std::min(full.size(), kMostShedRules));

  // The busiest are cut to one level, so that a flood goes before a cap that is only just full.
  std::vector<ShedRule> rules;
  double sum = 0;
  double level = 0;
  std::size_t count = 0;
  while (count < full.size() && full[count]->second.rate > level) {
    sum += full[count]->second.rate;
    level = (sum - excess) / static_cast<double>(++count);
  }
  for (const Entry* const entry : std::span(full).first(count)) {
    const double rate = entry->second.rate;
    const auto kept = static_cast<std::uint32_t>(std::max(1.0, std::round(ShedRule::kAll * level / rate)));
    rules.push_back({entry->first, kept});
    excess -= part_dropped(kept) * rate;
  }
  for (const Entry* const entry : suspects) {
    if (level > 0 || excess <= 0 || rules.size() == kMostShedRules) break;
    rules.push_back({entry->first, kKeptOfSuspects});
    excess -= part_dropped(kKeptOfSuspects) * entry->second.rate;
  }
  return rules;
}

}  // namespace tidegate
