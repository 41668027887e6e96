#include "node/handover.h"

#include <algorithm>

#include "lease/timing.h"
#include "node/estate.h"

namespace tidegate {
namespace {

constexpr std::uint32_t kFormat = 1;
constexpr std::uint32_t kTableWordFormat = 2;  // It names a table, and no debts. It is never in a file.

// Rounds up.
std::uint32_t span_until(Instant now, Instant end) {
  return end <= now ? 0 : lease::to_wire(end - now + 1us);
}

wire::Handover begin_handover(TableInForce table) {
  wire::Handover handover;
  handover.set_format(kFormat);
  handover.set_region(table.region);
  handover.set_version(table.version);
  return handover;
}

void add_debt(Instant now, const Holding& holding, wire::Handover& handover) {
  if (std::max(holding.owed_until, holding.tokens_paid_by) <= now) return;
  wire::Handover::Debt& debt = *handover.add_debts();
  debt.set_cap(holding.report.cap);
  debt.set_share(holding.owed);
  debt.set_paid_in_us(span_until(now, holding.owed_until));
  debt.set_tokens_paid_in_us(span_until(now, holding.tokens_paid_by));
}

// What was open may have left at the last moment.
std::optional<std::string> read_handover(Instant now, const Estate& estate, FindBucket find_bucket) {
  wire::Handover handover = begin_handover({estate.region, estate.version});
  for (const DebtNote& note : estate.debts.used()) {
    if (note.cap == 0) continue;
    Instant paid_by = std::max(now, note.paid_by.load());
    if (note.is_lent) {
      const Bucket* const bucket = find_bucket(note.cap);
      if (bucket == nullptr) return std::nullopt;
      paid_by = std::max(paid_by, now + bucket->backlog(now));
    }
    add_debt(now,
             {.report = {.cap = note.cap},
              .owed = note.share,
              .owed_until = paid_by + note.open.load(),
              .tokens_paid_by = note.tokens_paid_by},
             handover);
  }
  return handover.SerializeAsString();
}

}  // namespace

// A process that has been silent for longer may have been taken for dead, and started on another machine.
Will read_will(Instant now, const Estate& estate, FindBucket find_bucket) {
  Will will;
  if (const Duration left = estate.override_until.load() - now; left > 0s)
    will.override = {estate.override_mode, left};
  const Duration silence = now - estate.noted_at.load();
  const bool is_fresh = silence >= 0s && silence < kLeaseLength + kGraceLength;
  if (is_fresh && estate.can_hand_over) will.handover = read_handover(now, estate, find_bucket);
  if (is_fresh && estate.may_pledge) {
    wire::Handover word = begin_handover({estate.region, estate.version});
    word.set_format(kTableWordFormat);
    will.table_word = word.SerializeAsString();
  }
  return will;
}

std::optional<std::string> write_handover(Instant now, TableInForce table, const ShardMap& shards,
                                          Policer& policer) {
  wire::Handover handover = begin_handover(table);
  for (ShardId shard = 0; shard < shards.count; ++shard) {
    if (!policer.is_settled(shard)) return std::nullopt;
    for (const Holding& holding : policer.gates().holdings(now, shard)) add_debt(now, holding, handover);
  }
  return handover.SerializeAsString();
}

// In a longer time, this server may have won a lease on another machine, and have crashed there just now.
void Inheritance::receive(Instant now, const std::string& handover, Duration age) {
  written_at_ = now - at_most(age);
  if (at_least(age) >= lease::kServerStartWait || !handover_.emplace().ParseFromString(handover) ||
      (handover_->format() != kFormat && handover_->format() != kTableWordFormat))
    handover_.reset();
}

// Others have been told that the last process's version is in force here, and a change is never rolled back.
Inheritance::Gain Inheritance::take_up(Instant now, TableInForce table, GateTable& gates) {
  if (!handover_ || table.version < handover_->version()) return Gain::kNone;
  if (handover_->region() != consensus::kUnknownRegion && handover_->region() != table.region)
    return Gain::kNone;
  const auto after = [&](std::uint32_t span_us) {
    return written_at_ + std::min(at_least(micros(span_us)), lease::kServerStartWait);
  };
  for (const wire::Handover::Debt& debt : handover_->debts()) {
    if (const Rate cap = gates.rate_of(debt.cap()); cap == kUnlimited || cap <= kBlocked) continue;
    Gate& gate = gates.open(now, debt.cap());
    gate.allowance.inherit_debt(static_cast<Share>(std::min<std::uint32_t>(debt.share(), kWholeCap)),
                                after(debt.paid_in_us()));
    gate.tokens_paid_by = after(debt.tokens_paid_in_us());
    if (DebtNote* const note = gate.allowance.note()) {
      note->tokens_paid_by = gate.tokens_paid_by;
      gate.allowance.keep_note(now, *note);
    }
  }
  return std::exchange(handover_, std::nullopt)->format() == kFormat ? Gain::kLease : Gain::kTable;
}

}  // namespace tidegate
