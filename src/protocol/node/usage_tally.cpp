#include "node/usage_tally.h"

#include <numeric>

#include "base/slots.h"

namespace tidegate {
namespace {

constexpr std::array kDirections = {Direction::kIngress, Direction::kEgress};

}  // namespace

void UsageTally::follow_limits(GroupId slot) {
  const GroupLimits& limits = gates_.limits(slot);
  if (limits == GroupLimits{}) return;
  cover_slot(limits_, std::max(slot, limits.parent));
  GroupLimits& before = limits_[slot];
  if (limits.serial != before.serial || limits.shadow != before.shadow || limits.parent != before.parent) {
    for (auto ceiling = ceilings_.lower_bound({slot, kNoGroup});
         ceiling != ceilings_.end() && ceiling->first == slot; ++ceiling)
      gather(ceiling->second);
    gather(slot);
    hand_in(slot, parked_);
    ceilings_.erase({before.parent, slot});
    if (limits.parent != kNoGroup) ceilings_.emplace(limits.parent, slot);
  }
  before = limits;
}

void UsageTally::collect(Instant now, std::vector<Usage>& usage) {
  usage.insert(usage.end(), parked_.begin(), parked_.end());
  parked_.clear();
  for (GroupId slot = 1; slot < limits_.size(); ++slot) gather(slot);
  const std::size_t first = usage.size();
  gates_.collect_usage(now, usage);
  for (Usage& entry : std::span(usage).subspan(first)) {
    entry.forwarded_bytes = 0;
    entry.offered_bytes =
        entry.limits.shadow ? 0 : std::reduce(entry.dropped_bytes.begin(), entry.dropped_bytes.end());
    const GroupId slot = group_of(entry.cap);
    if (slot < limits_.size() && entry.limits == limits_[slot]) hand_in(entry);
  }
  for (GroupId slot = 1; slot < limits_.size(); ++slot) hand_in(slot, usage);
  gather(kBetweenGroups, kNoGroup);
  if (pending_[kBetweenGroups].sum() > 0) hand_in(usage.emplace_back(Usage{.cap = kBetweenGroups}));
}

void UsageTally::gather(GroupId slot) {
  for (const Direction direction : kDirections) gather(cap_id(slot, direction), limits_[slot].parent);
}

void UsageTally::gather(CapId cap, GroupId parent) {
  Bytes total{};
  if (kernel_ != nullptr) {
    const KernelPath::CapTotals kernel = kernel_->totals(cap);
    total.forwarded = kernel.forwarded;
    total.unsent = kernel.unsent;
  }
  for (const PacketOutcomes* const worker : workers_) {
    const PacketOutcomes::Losses<std::uint64_t> lost = worker->losses(cap);
    total = {total.forwarded + worker->forwarded(cap), total.too_big + lost.too_big,
             total.unsent + lost.unsent, total.unknown + lost.unknown};
  }
  for (const OtherEndDrops* const counts : other_end_drops_) total.refused_elsewhere += counts->bytes(cap);
  if (total == gathered_[cap]) return;
  const Bytes before = std::exchange(gathered_[cap], total);
  const auto add_news = [&](Bytes& pending) {
    pending.forwarded += total.forwarded - before.forwarded;
    pending.too_big += total.too_big - before.too_big;
    pending.unsent += total.unsent - before.unsent;
  };
  add_news(pending_[cap]);
  Bytes& group = pending_[parent == kNoGroup ? cap : cap_id(parent, direction_of(cap))];
  if (parent != kNoGroup) add_news(group);
  group.unknown += total.unknown - before.unknown;
  if (total.refused_elsewhere == before.refused_elsewhere) return;
  group.refused_elsewhere += total.refused_elsewhere - before.refused_elsewhere;
  if (const GroupId refuser = last_refuser(cap); refuser != kNoGroup)
    group.other_group = limits_[refuser].serial;
}

// A group, as its ceilings have no names. Asks only the threads that have counted more since the last call.
GroupId UsageTally::last_refuser(CapId cap) {
  GroupId slot = kNoGroup;
  for (const OtherEndDrops* const counts : other_end_drops_) {
    const std::uint64_t bytes = counts->bytes(cap);
    if (bytes > 0 && std::exchange(refusals_[{counts, cap}], bytes) != bytes) slot = counts->blamed(cap);
  }
  if (slot >= limits_.size()) return kNoGroup;
  return limits_[slot].parent == kNoGroup ? slot : limits_[slot].parent;
}

void UsageTally::hand_in(Usage& usage) {
  const Bytes bytes = std::exchange(pending_[usage.cap], {});
  usage.offered_bytes += bytes.sum();
  usage.forwarded_bytes += bytes.forwarded;
  usage.too_big_bytes += bytes.too_big;
  usage.unsent_bytes += bytes.unsent;
  usage.refused_elsewhere_bytes = bytes.refused_elsewhere;
  usage.other_group = bytes.other_group;
  // A shadow group's drops are those that it did not suffer.
  (usage.limits.shadow ? usage.unsent_bytes
                       : usage.dropped_bytes[static_cast<std::size_t>(DropCause::kNoLease)]) += bytes.unknown;
}

void UsageTally::hand_in(GroupId slot, std::vector<Usage>& usage) {
  for (const Direction direction : kDirections) {
    const CapId cap = cap_id(slot, direction);
    if (pending_[cap] == Bytes{}) continue;
    const Gate* const gate = limits_[slot].cap(direction) == kUnlimited ? nullptr : gates_.find(cap);
    usage.push_back({.cap = cap,
                     .limits = limits_[slot],
                     .slice = gate == nullptr ? 0 : to_fraction(gate->allowance.meter().share())});
    hand_in(usage.back());
  }
}

}  // namespace tidegate
