#include "node/usage_tally.h"

#include <algorithm>
#include <numeric>

namespace tidegate {
namespace {

constexpr std::array kDirections = {Direction::kIngress, Direction::kEgress};

[[nodiscard]] constexpr CapId first_cap(GroupId slot) {
  return std::min(cap_id(slot, Direction::kIngress), cap_id(slot, Direction::kEgress));
}

}  // namespace

void UsageTally::add(const PacketOutcomes& worker) {
  workers_.push_back(&worker);
  forwarded_marks_.push_back(&worker.forwarded_marks());
  loss_marks_.push_back(&worker.loss_marks());
}

void UsageTally::add(const OtherEndDrops& other_end_drops) {
  other_end_drops_.push_back(&other_end_drops);
  other_end_marks_.push_back(&other_end_drops.marks());
}

const GroupLimits& UsageTally::limits_of(GroupId slot) const {
  const GroupLimits& present = gates_.limits(slot);
  return slot == changing_ || present == GroupLimits{} || kept_.contains(slot) ? former_limits_[slot]
                                                                               : present;
}

void UsageTally::keep_books(GroupId slot) {
  former_limits_[slot] = limits_of(slot);
  kept_.insert(slot);
}

void UsageTally::close_books(GroupId slot) {
  kept_.erase(slot);
  follow_limits(slot, {});
}

bool UsageTally::any_part(GroupId slot, absl::FunctionRef<bool(GroupId)> condition) const {
  return condition(slot) ||
         std::any_of(ceilings_.lower_bound({slot, kNoGroup}), ceilings_.lower_bound({slot + 1, kNoGroup}),
                     [&](const auto& ceiling) { return condition(ceiling.second); });
}

void UsageTally::follow_limits(GroupId slot, const GroupLimits& last) {
  if (kept_.contains(slot)) return;
  const GroupLimits& limits = gates_.limits(slot);
  const auto remember_last = [&] {
    if (last != GroupLimits{}) former_limits_[slot] = last;
  };
  if (limits == GroupLimits{}) return remember_last();
  const GroupLimits& before = last != GroupLimits{} || slot >= slots_ ? last : former_limits_[slot];
  slots_ = std::max({slots_, slot + 1, limits.parent + 1});
  if (limits.serial != before.serial || limits.shadow != before.shadow || limits.parent != before.parent) {
    remember_last();
    changing_ = slot;
    for (auto ceiling = ceilings_.lower_bound({slot, kNoGroup});
         ceiling != ceilings_.end() && ceiling->first == slot; ++ceiling)
      gather(ceiling->second);
    gather(slot);
    for (const Direction direction : kDirections) hand_in(cap_id(slot, direction), parked_);
    changing_ = kNoGroup;
    ceilings_.erase({before.parent, slot});
    if (limits.parent != kNoGroup) ceilings_.emplace(limits.parent, slot);
    if (kernel_ != nullptr) kernel_->note_owner(slot, limits);
  }
}

void UsageTally::collect(Instant now, std::vector<Usage>& usage) {
  const Instant since = std::exchange(collected_at_, now);
  gather_all(now);
  if (kernel_ != nullptr) kernel_->note_all_collected(now);
  usage.insert(usage.end(), parked_.begin(), parked_.end());
  parked_.clear();
  const std::size_t first = usage.size();
  gates_.collect_usage(now, usage);
  for (Usage& entry : std::span(usage).subspan(first)) {
    entry.forwarded_bytes = 0;
    entry.offered_bytes =
        entry.limits.shadow ? 0 : std::reduce(entry.dropped_bytes.begin(), entry.dropped_bytes.end());
    const GroupId slot = group_of(entry.cap);
    if (slot < slots_ && entry.limits == limits_of(slot)) hand_in(entry);
    note_slice(since, entry);
  }
  hand_in_rest(since, usage);
  gather_forwarded(kBetweenGroups, kBetweenGroups + 1);
  gather_losses(kBetweenGroups);
  if (places_[kBetweenGroups] != 0) hand_in(usage.emplace_back(Usage{.cap = kBetweenGroups}));
  pending_.clear();
}

UsageTally::Bytes& UsageTally::pending(CapId cap) {
  if (places_[cap] == 0) {
    pending_.emplace_back(cap, Bytes{});
    places_[cap] = pending_.size();
  }
  return pending_[places_[cap] - 1].second;
}

UsageTally::Losses UsageTally::total_losses(CapId cap) const {
  Losses total{};
  if (kernel_ != nullptr) {
    const KernelPath::CapTotals kernel = kernel_->totals(cap);
    total.unsent = kernel.unsent;
    total.refused_elsewhere = kernel.refused_elsewhere;
  }
  for (const PacketOutcomes* const worker : workers_) {
    const PacketOutcomes::Losses<std::uint64_t> lost = worker->losses(cap);
    total = {total.too_big + lost.too_big, total.unsent + lost.unsent, total.unknown + lost.unknown,
             total.refused_elsewhere};
  }
  for (const OtherEndDrops* const counts : other_end_drops_) total.refused_elsewhere += counts->bytes(cap);
  return total;
}

void UsageTally::gather_all(Instant now) {
  const CapId from = first_cap(1);
  const CapId until = first_cap(slots_);
  const auto forwarded = [this](CapId first, CapId end) { gather_forwarded(first, end); };
  const auto losses = [this](CapId first, CapId end) {
    for (CapId cap = first; cap < end; ++cap) gather_losses(cap);
  };
  CapMarks::take(forwarded_marks_, from, until, forwarded);
  CapMarks::take(loss_marks_, from, until, losses);
  CapMarks::take(other_end_marks_, from, until, losses);
  const auto drops = [&](CapId first, CapId end) {
    for (CapId cap = first; cap < end; ++cap) gates_.look_for_drops(now, cap);
  };
  CapMarks::take(drop_marks_, from, until, drops);
  if (kernel_ == nullptr) return;
  kernel_->take_marks(KernelPath::Marks::kForwarded, from, until, forwarded);
  kernel_->take_marks(KernelPath::Marks::kLosses, from, until, [&](CapId first, CapId end) {
    losses(first, end);
    drops(first, end);
  });
}

void UsageTally::gather(GroupId slot) {
  gather_forwarded(first_cap(slot), first_cap(slot + 1));
  for (const Direction direction : kDirections) gather_losses(cap_id(slot, direction));
}

void UsageTally::gather_forwarded(CapId from, CapId until) {
  for (CapId cap = from; cap < until; ++cap) {
    const std::uint64_t by_kernel = kernel_ != nullptr ? kernel_->forwarded(cap) : 0;
    std::uint64_t bytes = by_kernel - forwarded_[cap];
    for (const PacketOutcomes* const worker : workers_) bytes += worker->forwarded(cap);
    if (bytes == 0) continue;
    forwarded_[cap] += bytes;
    if (kernel_ != nullptr) kernel_->note_collected(cap, by_kernel);
    pending(cap).forwarded += bytes;
    if (const GroupId parent = limits_of(group_of(cap)).parent; parent != kNoGroup)
      pending(cap_id(parent, direction_of(cap))).forwarded += bytes;
  }
}

void UsageTally::gather_losses(CapId cap) {
  const Losses total = total_losses(cap);
  if (total == Losses{} || total == losses_[cap]) return;
  const Losses before = std::exchange(losses_[cap], total);
  const auto add_news = [&](Bytes& bytes) {
    bytes.lost.too_big += total.too_big - before.too_big;
    bytes.lost.unsent += total.unsent - before.unsent;
  };
  const GroupId parent = limits_of(group_of(cap)).parent;
  // A ceiling shows these two kinds of loss, and its group shows all.
  if (parent != kNoGroup && total.too_big + total.unsent > before.too_big + before.unsent)
    add_news(pending(cap));
  Bytes& group = pending(parent == kNoGroup ? cap : cap_id(parent, direction_of(cap)));
  add_news(group);
  group.lost.unknown += total.unknown - before.unknown;
  if (total.refused_elsewhere == before.refused_elsewhere) return;
  group.lost.refused_elsewhere += total.refused_elsewhere - before.refused_elsewhere;
  if (const GroupId refuser = last_refuser(cap); refuser != kNoGroup)
    group.other_group = limits_of(refuser).serial;
}

// A group, as its ceilings have no names. Asks only the threads that have counted more since the last call.
GroupId UsageTally::last_refuser(CapId cap) {
  GroupId slot = kernel_ != nullptr ? kernel_->totals(cap).refuser : kNoGroup;
  for (const OtherEndDrops* const counts : other_end_drops_) {
    const std::uint64_t bytes = counts->bytes(cap);
    if (bytes > 0 && std::exchange(refusals_[{counts, cap}], bytes) != bytes) slot = counts->blamed(cap);
  }
  if (slot >= slots_) return kNoGroup;
  return limits_of(slot).parent == kNoGroup ? slot : limits_of(slot).parent;
}

void UsageTally::hand_in(Usage& usage) {
  if (places_[usage.cap] == 0) return;
  const Bytes& bytes = pending_[std::exchange(places_[usage.cap], 0) - 1].second;
  usage.offered_bytes += bytes.sum();
  usage.forwarded_bytes += bytes.forwarded;
  usage.too_big_bytes += bytes.lost.too_big;
  usage.unsent_bytes += bytes.lost.unsent;
  usage.refused_elsewhere_bytes = bytes.lost.refused_elsewhere;
  usage.other_group = bytes.other_group;
  // A shadow group's drops are those that it did not suffer.
  (usage.limits.shadow ? usage.unsent_bytes
                       : usage.dropped_bytes[static_cast<std::size_t>(DropCause::kNoLease)]) +=
      bytes.lost.unknown;
}

// What passed beyond the mean slice was the pool's, which is not so for the present one.
void UsageTally::note_slice(Instant since, Usage& usage) const {
  const Gate* const gate =
      usage.limits.cap(direction_of(usage.cap)) == kUnlimited ? nullptr : gates_.find(usage.cap);
  if (gate != nullptr) usage.slice = gate->mean_share.between(since, collected_at_);
}

// Most caps have only passed packets in their lanes, so their gates have had nothing to say.
void UsageTally::hand_in_rest(Instant since, std::vector<Usage>& usage) {
  constexpr std::size_t kAhead = 8;
  usage.reserve(usage.size() + pending_.size() + 1);
  for (std::size_t i = 0; i < pending_.size(); ++i) {
    const CapId later = pending_[std::min(i + kAhead, pending_.size() - 1)].first;
    __builtin_prefetch(&gates_.limits(group_of(later)));
    if (const Gate* const gate = gates_.find(later)) {
      __builtin_prefetch(&gate->allowance.meter());
      __builtin_prefetch(&gate->lane.used_at);
      __builtin_prefetch(&gate->mean_share);
    }
    const std::size_t place = usage.size();
    hand_in(pending_[i].first, usage);
    if (place < usage.size()) note_slice(since, usage[place]);
  }
}

void UsageTally::hand_in(CapId cap, std::vector<Usage>& usage) {
  if (places_[cap] == 0) return;
  const GroupLimits& limits = limits_of(group_of(cap));
  Gate* const gate = limits.cap(direction_of(cap)) == kUnlimited ? nullptr : gates_.find(cap);
  if (gate != nullptr) gate->lane.used_at = std::max(gate->lane.used_at, collected_at_);
  usage.push_back({.cap = cap,
                   .limits = limits,
                   .slice = gate == nullptr ? 0 : to_fraction(gate->allowance.meter().share())});
  hand_in(usage.back());
}

}  // namespace tidegate
