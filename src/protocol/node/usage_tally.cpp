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

void UsageTally::collect(std::vector<Usage>& usage) {
  usage.insert(usage.end(), parked_.begin(), parked_.end());
  parked_.clear();
  for (GroupId slot = 1; slot < limits_.size(); ++slot) gather(slot);
  const std::size_t first = usage.size();
  gates_.collect_usage(usage);
  for (Usage& entry : std::span(usage).subspan(first)) {
    entry.forwarded_bytes = 0;
    entry.offered_bytes =
        entry.limits.shadow ? 0 : std::reduce(entry.dropped_bytes.begin(), entry.dropped_bytes.end());
    const GroupId slot = group_of(entry.cap);
    if (slot < limits_.size() && entry.limits == limits_[slot]) hand_in(entry);
  }
  for (GroupId slot = 1; slot < limits_.size(); ++slot) hand_in(slot, usage);
}

void UsageTally::gather(GroupId slot) {
  for (const Direction direction : kDirections) {
    const CapId cap = cap_id(slot, direction);
    Bytes total{};
    for (const Fates* const worker : workers_) {
      const Fates::Losses<std::uint64_t> lost = worker->losses(cap);
      total = {total.forwarded + worker->forwarded(cap), total.too_big + lost.too_big,
               total.unsent + lost.unsent, total.unknown + lost.unknown};
    }
    if (total == gathered_[cap]) continue;
    const Bytes before = std::exchange(gathered_[cap], total);
    for (const GroupId payer : {slot, limits_[slot].parent}) {
      if (payer == kNoGroup) continue;
      Bytes& pending = pending_[cap_id(payer, direction)];
      pending.forwarded += total.forwarded - before.forwarded;
      pending.too_big += total.too_big - before.too_big;
      pending.unsent += total.unsent - before.unsent;
      pending.unknown += total.unknown - before.unknown;
    }
  }
}

void UsageTally::hand_in(Usage& usage) {
  const Bytes bytes = std::exchange(pending_[usage.cap], {});
  usage.offered_bytes += bytes.sum();
  usage.forwarded_bytes += bytes.forwarded;
  usage.too_big_bytes += bytes.too_big;
  usage.unsent_bytes += bytes.unsent;
  // A shadow group's drops are those that it did not suffer.
  (usage.limits.shadow ? usage.unsent_bytes
                       : usage.dropped_bytes[static_cast<std::size_t>(DropCause::kNoLease)]) += bytes.unknown;
}

void UsageTally::hand_in(GroupId slot, std::vector<Usage>& usage) {
  for (const Direction direction : kDirections) {
    const CapId cap = cap_id(slot, direction);
    if (pending_[cap].sum() == 0) continue;
    const Gate* const gate = limits_[slot].cap(direction) == kUnlimited ? nullptr : gates_.find(cap);
    usage.push_back({.cap = cap,
                     .limits = limits_[slot],
                     .slice = gate == nullptr ? 0 : to_fraction(gate->allowance.meter().share())});
    hand_in(usage.back());
  }
}

}  // namespace tidegate
