#include "node/handover.h"

#include <algorithm>

#include "lease/timing.h"

namespace tidegate {
namespace {

constexpr std::uint32_t kFormat = 1;

// Rounds up.
std::uint32_t span_until(Instant now, Instant end) {
  return end <= now ? 0 : lease::to_wire(end - now + 1us);
}

}  // namespace

std::optional<std::string> write_handover(Instant now, TableInForce table, const ShardMap& shards,
                                          Policer& policer) {
  wire::Handover handover;
  handover.set_format(kFormat);
  handover.set_region(table.region);
  handover.set_version(table.version);
  for (ShardId shard = 0; shard < shards.count; ++shard) {
    if (!policer.is_settled(shard)) return std::nullopt;
    for (const Holding& holding : policer.gates().holdings(now, shard)) {
      if (std::max(holding.owed_until, holding.tokens_paid_by) <= now) continue;
      wire::Handover::Debt& debt = *handover.add_debts();
      debt.set_cap(holding.report.cap);
      debt.set_share(holding.owed);
      debt.set_paid_in_us(span_until(now, holding.owed_until));
      debt.set_tokens_paid_in_us(span_until(now, holding.tokens_paid_by));
    }
  }
  return handover.SerializeAsString();
}

// In a longer time, this server may have won a lease on another machine, and have crashed there just now.
void Inheritance::receive(Instant now, const std::string& handover, Duration age) {
  written_at_ = now - at_most(age);
  if (at_least(age) >= lease::kServerStartWait || !handover_.emplace().ParseFromString(handover) ||
      handover_->format() != kFormat)
    handover_.reset();
}

// Others have been told that the last process's version is in force here, and a change is never rolled back.
bool Inheritance::try_take_up(Instant now, TableInForce table, GateTable& gates) {
  if (!handover_ || table.version < handover_->version()) return false;
  if (handover_->region() != consensus::kUnknownRegion && handover_->region() != table.region) return false;
  const auto after = [&](std::uint32_t span_us) {
    return written_at_ + std::min(at_least(micros(span_us)), lease::kServerStartWait);
  };
  for (const wire::Handover::Debt& debt : handover_->debts()) {
    if (const Rate cap = gates.rate_of(debt.cap()); cap == kUnlimited || cap <= kBlocked) continue;
    Gate& gate = gates.open(now, debt.cap());
    gate.allowance.inherit_debt(static_cast<Share>(std::min<std::uint32_t>(debt.share(), kWholeCap)),
                                after(debt.paid_in_us()));
    gate.tokens_paid_by = after(debt.tokens_paid_in_us());
  }
  handover_.reset();
  return true;
}

}  // namespace tidegate
