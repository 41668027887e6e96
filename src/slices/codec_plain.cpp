#include "slices/codec.h"

// A frame as named fields. It serves a peer that cannot read packed frames, and traces. It has no place for
// Terms::lag or Report::bridged, which such a peer does not know, and on which no cap depends.
namespace tidegate {
namespace {

[[nodiscard]] std::int32_t micros_up(Duration span) { return static_cast<std::int32_t>(-to_micros(-span)); }
[[nodiscard]] std::uint32_t micros_down(Duration span) { return static_cast<std::uint32_t>(to_micros(span)); }

void encode(const Demand& demand, wire::SliceDemand& out) {
  out.set_rate(static_cast<float>(demand.rate));
  out.set_lump(encode_lump(demand));
  out.set_arrivals(encode_arrivals(demand));
}

Demand decode(const wire::SliceDemand& demand) {
  return decode_demand(demand.rate(), demand.lump(), demand.arrivals());
}

void encode(const Terms& terms, wire::SliceTerms& out) {
  out.set_slice(terms.slice);
  out.set_regime(static_cast<std::uint32_t>(terms.regime));
  out.set_patience_ms(encode_patience(terms.patience));
  out.set_load_tenths(encode_load(terms.load));
  if (terms.overdraft > 0) {
    out.set_overdraft(terms.overdraft);
    out.set_overdraft_until_us(to_micros(terms.overdraft_until));
  }
}

Terms decode(const wire::SliceTerms& terms) {
  return {.slice = decode_share(terms.slice()),
          .regime = decode_regime(terms.regime()),
          .patience = decode_patience(terms.patience_ms()),
          .load = decode_load(terms.load_tenths()),
          .overdraft = decode_share(terms.overdraft()),
          .overdraft_until = decode_instant(terms.overdraft_until_us())};
}

void encode(const HoldingEntry& entry, wire::SliceHolding& out) {
  const Holding& holding = entry.holding;
  out.set_cap(holding.cap);
  if (holding.terms.regime != Regime::kQuiet) encode(holding.terms, *out.mutable_terms());
  if (holding.demand.rate > 0) encode(holding.demand, *out.mutable_demand());
  out.set_owed(holding.owed);
  out.set_owed_for_us(micros_up(entry.owed_for));
}

HoldingEntry decode(const wire::SliceHolding& holding) {
  return {{.cap = holding.cap(),
           .terms = decode(holding.terms()),
           .demand = decode(holding.demand()),
           .owed = decode_share(holding.owed())},
          micros(holding.owed_for_us())};
}

void encode(const ReportEntry& entry, wire::SliceReport& out) {
  const Report& report = entry.report;
  out.set_cap(report.cap);
  if (report.demand.rate > 0) encode(report.demand, *out.mutable_demand());
  if (entry.released_in) out.set_released_in_us(micros_up(*entry.released_in));
  out.mutable_ask_lengths()->Add(report.ask.lengths.begin(), report.ask.lengths.end());
  out.set_ask_with(report.ask.with);
  for (const HoldSerial place : report.ask.places)
    out.add_ask_before(static_cast<std::uint32_t>(report.ask.last - place));
  out.set_ask_last(report.ask.last);
  out.set_ask_life_ms(encode_life(report.ask.life));
  out.set_coupled(report.coupled);
  out.set_late_bytes(report.late_bytes);
}

ReportEntry decode(const wire::SliceReport& report) {
  ReportEntry entry{{.cap = report.cap(),
                     .demand = decode(report.demand()),
                     .ask = {.last = report.ask_last(), .life = decode_life(report.ask_life_ms())},
                     .late_bytes = report.late_bytes(),
                     .coupled = report.coupled()}};
  if (report.has_released_in_us()) entry.released_in = micros(report.released_in_us());
  Ask& ask = entry.report.ask;
  for (const std::uint32_t length : report.ask_lengths()) ask.lengths.push_back(decode_length(length));
  if (is_cap(report.ask_with()) && report.ask_with() != report.cap() &&
      report.ask_before_size() == report.ask_lengths_size()) {
    ask.with = report.ask_with();
    for (const std::uint32_t before : report.ask_before()) ask.places.push_back(ask.last - before);
  }
  return entry;
}

void encode(const GrantEntry& grant, wire::SliceGrant& out) {
  out.set_cap(grant.cap);
  encode(grant.terms, *out.mutable_terms());
  out.set_age_us(micros_down(grant.age));
  out.set_cut(grant.reply == Reply::kRelease);
  out.set_probe(grant.reply == Reply::kIfSilent);
}

GrantEntry decode(const wire::SliceGrant& grant) {
  const Reply reply = grant.probe() ? Reply::kIfSilent : Reply::kNone;
  return {grant.cap(), decode(grant.terms()), micros(grant.age_us()), grant.cut() ? Reply::kRelease : reply};
}

void encode(const TokensEntry& entry, wire::SliceTokens& out) {
  const Tokens& tokens = entry.tokens;
  out.set_cap(entry.cap);
  out.set_bytes(tokens.bytes);
  out.set_until_us(to_micros(tokens.until));
  out.set_wait_us(micros_up(tokens.wait));
  out.set_debt_us(micros_up(tokens.debt));
  out.set_load_tenths(encode_load(tokens.load));
  out.set_refused_through(tokens.refused_through);
  out.set_with(tokens.with);
  out.set_place(tokens.place);
  out.set_other_load_tenths(encode_load(tokens.other_load));
}

TokensEntry decode(const wire::SliceTokens& tokens) {
  return {tokens.cap(),
          {.bytes = tokens.bytes(),
           .wait = micros(tokens.wait_us()),
           .until = decode_instant(tokens.until_us()),
           .debt = micros(tokens.debt_us()),
           .load = decode_load(tokens.load_tenths()),
           .refused_through = tokens.refused_through(),
           .with = tokens.with(),
           .place = tokens.place(),
           .other_load = decode_load(tokens.other_load_tenths())}};
}

void encode(const SliceBatch& batch, wire::SliceBatch& out) {
  for (const HoldingEntry& entry : batch.holdings) encode(entry, *out.add_holdings());
  for (const ReportEntry& entry : batch.reports) encode(entry, *out.add_reports());
  for (const GrantEntry& entry : batch.grants) encode(entry, *out.add_grants());
  for (const TokensEntry& entry : batch.tokens) encode(entry, *out.add_tokens());
  if (batch.greeting) {
    out.mutable_greeting()->set_default_slice(batch.greeting->default_slice);
    out.mutable_greeting()->set_farewell(batch.greeting->farewell);
  }
  if (batch.welcome) {
    out.mutable_welcome()->set_default_slice(batch.welcome->default_slice);
    out.mutable_welcome()->set_age_us(micros_down(batch.welcome->age));
  }
}

void decode(const wire::SliceBatch& batch, SliceBatch& out) {
  out.clear();
  for (const wire::SliceHolding& entry : batch.holdings()) out.holdings.push_back(decode(entry));
  for (const wire::SliceReport& entry : batch.reports()) out.reports.push_back(decode(entry));
  for (const wire::SliceGrant& entry : batch.grants()) out.grants.push_back(decode(entry));
  for (const wire::SliceTokens& entry : batch.tokens()) out.tokens.push_back(decode(entry));
  if (batch.has_greeting())
    out.greeting = {decode_share(batch.greeting().default_slice()), batch.greeting().farewell()};
  if (batch.has_welcome())
    out.welcome = {decode_share(batch.welcome().default_slice()), micros(batch.welcome().age_us())};
}

}  // namespace

void encode(const SliceFrame& frame, wire::SliceFrame& out) {
  out.Clear();
  out.set_session(frame.session);
  out.set_sequence(frame.sequence);
  out.set_acknowledged(frame.acknowledged);
  out.set_stamp(frame.stamp);
  if (frame.echo) out.set_echo(*frame.echo);
  if (frame.server_clock != Instant{}) out.set_server_clock_us(to_micros(frame.server_clock));
  out.set_repeated(frame.repeated);
  out.set_gap(frame.gap);
  out.set_lossy(frame.lossy);
  encode(frame.batch, *out.mutable_batch());
}

void decode(const wire::SliceFrame& frame, SliceFrame& out) {
  out.session = frame.session();
  out.names_session = true;
  out.sequence = frame.sequence();
  out.acknowledged = frame.acknowledged();
  out.stamp = frame.stamp();
  out.echo = frame.has_echo() ? std::optional(frame.echo()) : std::nullopt;
  out.server_clock = decode_instant(frame.server_clock_us());
  out.repeated = frame.repeated();
  out.gap = frame.gap();
  out.lossy = frame.lossy();
  decode(frame.batch(), out.batch);
}

}  // namespace tidegate
