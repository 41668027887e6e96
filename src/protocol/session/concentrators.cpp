#include "session/concentrators.h"

#include <algorithm>
#include <utility>

#include "wire/features.h"

namespace tidegate {
namespace {

// Each sends an allocator a datagram every Joiner::kGap, which is about as many as the heartbeats of 1,000.
constexpr std::size_t kCells = 12;
// A smaller one has too few datagrams to join, for what the extra hop costs.
constexpr std::size_t kSmallestCell = 64;
constexpr std::size_t kCandidates = 3;

// A concentrator may add this much to the quickest way's round trip.
constexpr Duration kAllowedLag = 6ms;

constexpr Duration kShortestPause = FrameGap::kQuickRoundTrip;
constexpr Duration kLongestPause = 1s;

}  // namespace

std::vector<Concentrator> cell_of(const Region& region, NodeId self) {
  if (region.servers.size() < kCells * kSmallestCell || !has(region.level, kConcentrators)) return {};
  std::vector<const RosterEntry*> order;
  order.reserve(region.servers.size());
  for (const RosterEntry& server : region.servers) order.push_back(&server);
  std::ranges::stable_sort(order, {}, &RosterEntry::zone);
  const auto place =
      static_cast<std::size_t>(std::ranges::find(order, self, &RosterEntry::id) - order.begin());
  std::vector<Concentrator> cell;
  for (std::size_t i = 0; i < order.size(); ++i) {
    if (i * kCells / order.size() == place * kCells / order.size()) cell.push_back(order[i]->id.index + 1U);
  }
  return cell;
}

// Each allocator has its own, and they lie apart, as neighbours may share a rack or a host.
void ConcentratorChoice::set_cell(std::span<const Concentrator> cell, NodeId self, NodeId allocator) {
  ways_.clear();
  if (cell.empty()) return give_up();
  for (std::size_t rank = 0; rank < kCandidates; ++rank) {
    const std::size_t part = (rank + allocator.index) % kCandidates;
    ways_.push_back(cell[(cell.size() * part / kCandidates + 1 + allocator.index) % cell.size()]);
  }
  ways_.push_back(kDirect);
  stretch_ = 1 + static_cast<double>(self.index % cell.size()) / static_cast<double>(cell.size());
}

bool ConcentratorChoice::could_be_better(Instant now, Duration round_trip) const {
  if (ways_.empty()) return false;
  const bool is_second_best = chosen_ != ways_.front() || round_trip > FrameGap::kQuickRoundTrip;
  return chosen_ == kDirect || (is_second_best && now >= next_race_ + kLongestPause);
}

void ConcentratorChoice::race(Instant now, const FrameGap& gap, absl::FunctionRef<void(Concentrator)> probe) {
  if (now < next_race_ || ways_.empty()) return;
  const bool follows = next_race_ > now - 2 * pause_;
  pause_ = std::max(follows ? std::min(2 * pause_, kLongestPause) : kShortestPause, gap.get());
  next_race_ = now + from_seconds(to_seconds(pause_) * stretch_);
  for (const Concentrator way : ways_) {
    if (way != kDirect || chosen_ == kDirect || pause_ > gap.longest()) probe(way);
  }
}

void ConcentratorChoice::note_probe(Instant now, Concentrator through, Instant sent) {
  const auto way = std::ranges::find(ways_, through);
  if (way == ways_.end() || sent < began_ || sent > now) return;
  if (std::exchange(began_, sent) != sent) {
    leader_ = through;
    result_at_ = now + kAllowedLag;
  } else if (result_at_ == kNever || now > result_at_) {
    return;
  }
  if (way < std::ranges::find(ways_, leader_)) leader_ = through;
  if (way == ways_.begin()) result_at_ = now;
}

Concentrator ConcentratorChoice::get(Instant now) {
  if (now >= result_at_) {
    result_at_ = kNever;
    if (!ways_.empty()) choose(leader_);
  }
  return chosen_;
}

void ConcentratorChoice::note_answer(Concentrator through) {
  if (through == kDirect && is_mutual_) give_up();
  is_mutual_ |= through != kDirect && through == chosen_;
}

void ConcentratorChoice::choose(Concentrator way) { is_mutual_ &= std::exchange(chosen_, way) == way; }

}  // namespace tidegate
