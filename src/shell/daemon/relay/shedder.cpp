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

// Of what an even loss would leave them.
constexpr double kSuspectsPart = 0.25;

// What is left of a source must show its rate. It keeps that part, or so many packets a second.
constexpr double kLeastPart = 1.0 / 64;
constexpr double kEnoughSamples = 200;

constexpr double kFloodOverMedian = 8;

struct Candidate {
  ShedKey key;
  double rate = 0;
  double shares = 0;
};

// Each source keeps that part of its packets up to the level. None is left if even that is too little.
struct Cut {
  double level = 1;
  double part = 0;
};

// Floods go first. The rest lose alike, as the first of their loss is what their caps would drop anyway.
Cut cut_for(std::span<const Candidate> busiest_first, double excess) {
  if (busiest_first.empty()) return {};
  const double least_level = std::max(1.0, kFloodOverMedian * busiest_first[busiest_first.size() / 2].rate);
  double sum = 0;
  double level = least_level;
  for (std::size_t i = 0; i < busiest_first.size(); ++i) {
    sum += busiest_first[i].rate;
    level = std::max(level, (sum - excess) / static_cast<double>(i + 1));
  }
  double within = 0;
  for (const Candidate& one : busiest_first) within += std::min(one.rate, level);
  return {level, sum > excess ? std::min(1.0, (sum - excess) / within) : 0};
}

}  // namespace

void Shedder::begin(Instant now, const Socket& socket) {
  reviewed_at_ = needed_at_ = now;
  read_up_to_ = now - socket.age;
  socket_ = socket;
}

// The filter goes by the first rule that fits, and looks at the destination first.
double Shedder::weight_of(Instant came_at, ShedKey destination, ShedKey source) const {
  const auto by = [&](const auto& weights) {
    for (const ShedKey key : {destination, source}) {
      if (const auto found = weights.find(key); found != weights.end()) return found->second;
    }
    return 1.0;
  };
  if (came_at >= rules_since_) return by(weights_);
  // The kernel may have had the new rules for long before their thread could say so.
  return came_at < reviewed_at_ ? by(last_weights_) : std::min(by(last_weights_), by(weights_));
}

bool Shedder::note(Instant now, Duration age, double weight, const std::optional<Sample>& sample) {
  const bool counts = now - age >= samples_from();
  ++read_;
  samples_ += counts ? 1 : 0;
  filtered_ += counts ? weight - 1 : 0;
  if (!sample) return false;
  if (sources_.size() == kMostSources && !sources_.contains(sample->key)) return sample->is_full;
  Source& source = sources_[sample->key];
  if (counts) {
    source.packets += weight;
    source.shares += weight * sample->share;
  }
  if (sample->is_full) source.full_until = now + kFullMemory;
  return now < source.full_until;
}

bool Shedder::review(Instant now, const Socket& socket) {
  const Duration span = now - std::exchange(reviewed_at_, now);
  const double offered = samples_ / to_seconds(now - socket.age - samples_from()) +
                         (socket.drops - socket_.drops) / to_seconds(span);
  follow_sources(now, span, offered);
  follow_budget(span, socket);
  socket_ = socket;
  read_up_to_ = now - socket.age;
  read_ = shed_ = samples_ = filtered_ = 0;

  const std::vector<ShedRule> last = std::exchange(rules_, choose_rules(now, offered));
  last_weights_ = std::exchange(weights_, {});
  for (const ShedRule& rule : rules_) weights_[rule.key] = static_cast<double>(ShedRule::kAll) / rule.kept;
  if (socket.is_behind || !rules_.empty()) needed_at_ = now;
  if (now > needed_at_ + kMemory) *this = {};
  if (rules_ != last) rules_since_ = kNever;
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
  const double rate_per_packet = offered / std::max(1.0, samples_ + filtered_);
  const double fading = std::exp(-to_seconds(span) / to_seconds(kMemory));
  for (auto& [key, source] : sources_) {
    const double rate = rate_per_packet * std::exchange(source.packets, 0);
    source.rate = source.rate == 0 ? rate : (source.rate + rate) / 2;
    source.shares *= fading;
  }
  // Light sources make room, or a scan would hide the heavy ones that come after it.
  const double least_rate = sources_.size() == kMostSources ? 2 * offered / kMostSources : 1;
  absl::erase_if(sources_, [&](const auto& entry) {
    return entry.second.rate < least_rate && (least_rate > 1 || now >= entry.second.full_until);
  });
}

std::vector<ShedRule> Shedder::choose_rules(Instant now, double offered) const {
  double excess = offered - budget_;
  if (budget_ == 0 || excess <= 0) return {};
  std::vector<Candidate> full;
  std::vector<Candidate> suspects;
  for (const auto& [key, source] : sources_)
    (now < source.full_until ? full : suspects).push_back({key, source.rate, source.shares});
  std::ranges::sort(full, std::greater{}, &Candidate::rate);
  std::ranges::sort(suspects, std::greater{}, &Candidate::shares);
  full.resize(std::min(full.size(), kMostShedRules));

  std::vector<ShedRule> rules;
  const auto add = [&](const Candidate& one, double part) {
    const double least = std::min(kLeastPart, kEnoughSamples / std::max(1.0, one.rate));
    const auto kept = static_cast<std::uint32_t>(std::ceil(ShedRule::kAll * std::max(part, least)));
    if (kept < ShedRule::kAll) rules.push_back({one.key, kept});
    excess -= one.rate * (1 - static_cast<double>(kept) / ShedRule::kAll);
  };
  const Cut cut = cut_for(full, excess);
  for (const Candidate& one : full) add(one, cut.part * cut.level / std::max(one.rate, cut.level));
  for (const Candidate& one : suspects) {
    if (cut.part > 0 || excess <= 0 || rules.size() == kMostShedRules) break;
    add(one, kSuspectsPart * budget_ / offered);
  }
  return rules;
}

}  // namespace tidegate
