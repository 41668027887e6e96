#include "slices/codec.h"

#include <algorithm>
#include <cmath>

#include "slices/shares.h"

namespace tidegate {
namespace {

constexpr std::uint32_t kLongestPacket = 1 << 17;

[[nodiscard]] std::uint32_t whole_ms(Duration span) {
  return static_cast<std::uint32_t>(std::max<std::int64_t>(0, to_micros(span) / 1000));
}

[[nodiscard]] Duration decode_hold(std::uint32_t count_ms) {
  return std::min<Duration>(std::chrono::milliseconds{count_ms}, kLongestHold);
}

}  // namespace

void encode(const Demand& demand, wire::SliceDemand& out) {
  out.set_rate(static_cast<float>(demand.rate));
  out.set_lump(static_cast<std::uint32_t>(std::min(demand.lump, 4e9)));
  out.set_arrivals(static_cast<std::uint32_t>(std::min(demand.arrivals + 0.5, 16000.0)));
}

void encode(const Terms& terms, wire::SliceTerms& out) {
  out.set_slice(terms.slice);
  out.set_regime(static_cast<std::uint32_t>(terms.regime));
  if (terms.patience < kLongestHold) out.set_patience_ms(std::max(1U, whole_ms(terms.patience)));
  out.set_load_tenths(encode_load(terms.load));
  if (terms.overdraft > 0) {
    out.set_overdraft(terms.overdraft);
    out.set_overdraft_until_us(to_micros(terms.overdraft_until));
  }
}

void encode(const Report& report, wire::SliceReport& out) {
  out.set_cap(report.cap);
  if (report.demand.rate > 0) encode(report.demand, *out.mutable_demand());
  out.mutable_ask_lengths()->Add(report.ask.lengths.begin(), report.ask.lengths.end());
  out.set_ask_with(report.ask.with);
  for (const HoldSerial place : report.ask.places)
    out.add_ask_before(static_cast<std::uint32_t>(report.ask.last - place));
  out.set_ask_last(report.ask.last);
  out.set_ask_life_ms(whole_ms(report.ask.life));
  out.set_coupled(report.coupled);
  out.set_late_bytes(report.late_bytes);
}

void encode(Instant now, const Holding& holding, wire::SliceHolding& out) {
  out.set_cap(holding.cap);
  if (holding.terms.regime != Regime::kQuiet) encode(holding.terms, *out.mutable_terms());
  if (holding.demand.rate > 0) encode(holding.demand, *out.mutable_demand());
  out.set_owed(holding.owed);
  out.set_owed_for_us(std::max(0, encode_wait(now, holding.owed_until)));
}

Demand decode(const wire::SliceDemand& demand) {
  const double rate = std::isfinite(demand.rate()) ? std::clamp<double>(demand.rate(), 0, 1e15) : 0;
  return {rate, std::max<double>(1, demand.lump()), static_cast<double>(demand.arrivals())};
}

Terms decode(const wire::SliceTerms& terms) {
  return {.slice = decode_share(terms.slice()),
          .regime = static_cast<Regime>(std::min(terms.regime(), static_cast<std::uint32_t>(Regime::kOver))),
          .patience = terms.patience_ms() == 0 ? kLongestHold : decode_hold(terms.patience_ms()),
          .load = decode_load(terms.load_tenths()),
          .overdraft = decode_share(terms.overdraft()),
          .overdraft_until = decode_instant(terms.overdraft_until_us())};
}

Report decode(const wire::SliceReport& report) {
  Report out{.cap = report.cap(),
             .demand = decode(report.demand()),
             .ask = {.last = report.ask_last(), .life = decode_hold(report.ask_life_ms())},
             .late_bytes = report.late_bytes(),
             .coupled = report.coupled()};
  for (const std::uint32_t length : report.ask_lengths())
    out.ask.lengths.push_back(std::min(length, kLongestPacket));
  if (is_cap(report.ask_with()) && report.ask_with() != report.cap() &&
      report.ask_before_size() == report.ask_lengths_size()) {
    out.ask.with = report.ask_with();
    for (const std::uint32_t before : report.ask_before()) out.ask.places.push_back(out.ask.last - before);
  }
  return out;
}

Holding decode(Instant now, const wire::SliceHolding& holding) {
  return {.cap = holding.cap(),
          .terms = decode(holding.terms()),
          .demand = decode(holding.demand()),
          .owed = decode_share(holding.owed()),
          .owed_until = now + micros(holding.owed_for_us())};
}

std::uint32_t encode_load(float load) {
  return static_cast<std::uint32_t>(std::ceil(std::min(load, 1000.0F) * 10));
}

float decode_load(std::uint32_t tenths) { return static_cast<float>(tenths) / 10; }

Share decode_share(std::uint32_t share) {
  return static_cast<Share>(std::min<std::uint32_t>(share, kLedgerLimit));
}

Instant decode_instant(std::int64_t count_us) {
  return instant_at_micros(std::clamp(count_us, to_micros(kLongAgo), to_micros(kNever)));
}

std::uint32_t encode_age(Instant now, Instant since) {
  return static_cast<std::uint32_t>(
      std::max<std::int64_t>(0, to_micros(at_most(std::min(now - since, 2 * kWindow)))));
}

std::int32_t encode_wait(Instant now, Instant time) {
  if (time <= now) return -static_cast<std::int32_t>(encode_age(now, time));
  return static_cast<std::int32_t>(to_micros(at_least(std::min<Duration>(time - now, 60s))));
}

}  // namespace tidegate
