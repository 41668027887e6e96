#include <algorithm>
#include <cmath>

#include "slices/codec.h"
#include "slices/codec_rows.h"

// A packed frame is a row for its header, and then sections. A section is a word for its kind and length, and
// a row for each entry. The row of an ask is followed by its packets.
namespace tidegate {
namespace {

enum Kind : std::uint8_t { kHoldings, kGreeting, kReports, kGrants, kWelcome, kTokens };
constexpr std::uint64_t kKinds = 8;

// A span of up to a second fits two bytes.
constexpr Duration kTick = 64us;

constexpr int kRateBits = 9;
constexpr int kArrivalsBits = 3;
constexpr std::size_t kMostAskedPackets = 1024;

[[nodiscard]] std::uint32_t low(std::uint64_t word) { return static_cast<std::uint32_t>(word); }

[[nodiscard]] std::uint64_t zigzag(std::int64_t value) {
  return value < 0 ? ~(static_cast<std::uint64_t>(value) << 1U) : static_cast<std::uint64_t>(value) << 1U;
}

[[nodiscard]] std::int64_t unzigzag(std::uint64_t word) {
  return static_cast<std::int64_t>(word % 2 == 0 ? word >> 1U : ~(word >> 1U));
}

[[nodiscard]] std::int64_t ticks_down(Duration span) { return span / kTick - (span % kTick < 0s ? 1 : 0); }
[[nodiscard]] std::int64_t ticks_down(Instant time) { return ticks_down(time.time_since_epoch()); }
[[nodiscard]] std::int64_t ticks_up(Duration span) { return -ticks_down(-span); }

[[nodiscard]] Duration span_of(std::uint64_t ticks) {
  return std::clamp(static_cast<std::int64_t>(ticks), -(1h / kTick), 1h / kTick) * kTick;
}

[[nodiscard]] Instant instant_of(std::uint64_t ticks) {
  return Instant{std::clamp(static_cast<std::int64_t>(ticks), ticks_down(kLongAgo), ticks_down(kNever)) *
                 kTick};
}

// A whole number as an exponent and `bits` of mantissa. Small numbers stay as they are.
[[nodiscard]] std::uint64_t shorten(std::uint64_t value, int bits) {
  const int shift = std::max(0, static_cast<int>(std::bit_width(value)) - bits - 1);
  return (static_cast<std::uint64_t>(shift) << bits) + ((value + (std::uint64_t{1} << shift) / 2) >> shift);
}

[[nodiscard]] std::uint64_t lengthen(std::uint64_t word, int bits) {
  const std::uint64_t shift = std::clamp<std::uint64_t>(word >> bits, 1, 50) - 1;
  return (word - (shift << bits)) << shift;
}

// ---- Parts that entries share, from column `at` on

void put(const Demand& demand, Row& row, std::size_t at) {
  row[at] = shorten(static_cast<std::uint64_t>(std::ceil(std::clamp(demand.rate, 0.0, 1e15))), kRateBits);
  row[at + 1] = encode_lump(demand);
  row[at + 2] = shorten(encode_arrivals(demand), kArrivalsBits);
}

[[nodiscard]] Demand demand_at(const Row& row, std::size_t at) {
  return decode_demand(static_cast<double>(lengthen(row[at], kRateBits)), low(row[at + 1]),
                       low(lengthen(row[at + 2], kArrivalsBits)));
}

void put(const Terms& terms, Row& row, std::size_t at) {
  row[at] = terms.slice;
  row[at + 1] = static_cast<std::uint64_t>(terms.regime);
  row[at + 2] = encode_patience(terms.patience);
  row[at + 3] = encode_load(terms.load);
  row[at + 4] = terms.overdraft;
  row[at + 5] = terms.overdraft > 0 ? ticks_down(terms.overdraft_until) : 0;
}

[[nodiscard]] Terms terms_at(const Row& row, std::size_t at) {
  return {.slice = decode_share(row[at]),
          .regime = decode_regime(row[at + 1]),
          .patience = decode_patience(row[at + 2]),
          .load = decode_load(low(row[at + 3])),
          .overdraft = decode_share(row[at + 4]),
          .overdraft_until = instant_of(row[at + 5])};
}

// ---- Entries. put() is given the row before, and may leave columns as they are if get() ignores them.

void put(const HoldingEntry& entry, Row& row) {
  row = {entry.holding.cap};
  put(entry.holding.demand, row, 1);
  put(entry.holding.terms, row, 4);
  row[10] = entry.holding.owed;
  row[11] = ticks_up(entry.owed_for);
}

void get(const Row& row, HoldingEntry& entry) {
  entry = {{.cap = low(row[0]),
            .terms = terms_at(row, 4),
            .demand = demand_at(row, 1),
            .owed = decode_share(row[10])},
           span_of(row[11])};
}

void put(const Greeting& greeting, Row& row) {
  row[0] = greeting.default_slice;
  row[1] = greeting.farewell ? 1 : 0;
}

void get(const Row& row, Greeting& greeting) { greeting = {decode_share(row[0]), row[1] != 0}; }

enum ReportColumn : std::uint8_t {
  kCap,
  kRate,
  kLump,
  kArrivals,
  kPackets,
  kLast,
  kLife,
  kReleasedIn,
  kFlags,  // 1 for coupled, 2 for bridged.
  kLateBytes,
  kWith,
};

void put(const ReportEntry& entry, Row& row) {
  const Report& report = entry.report;
  row[kCap] = report.cap;
  put(report.demand, row, kRate);
  row[kPackets] = report.ask.lengths.size();
  if (!report.ask.lengths.empty()) {
    row[kLast] = report.ask.last;
    row[kLife] = encode_life(report.ask.life);
    row[kWith] = report.ask.with;
  }
  row[kReleasedIn] = entry.released_in ? zigzag(ticks_up(*entry.released_in)) + 1 : 0;
  row[kFlags] = (report.coupled ? 1 : 0) | (report.bridged ? 2 : 0);
  row[kLateBytes] = report.late_bytes;
}

void get(const Row& row, ReportEntry& entry) {
  Report& report = entry.report;
  report.cap = low(row[kCap]);
  report.demand = demand_at(row, kRate);
  if (row[kPackets] > 0) {
    report.ask.last = row[kLast];
    report.ask.life = decode_life(row[kLife]);
    report.ask.with = low(row[kWith]);
  }
  if (row[kReleasedIn] != 0) entry.released_in = span_of(unzigzag(row[kReleasedIn] - 1));
  report.coupled = (row[kFlags] & 1U) != 0;
  report.bridged = (row[kFlags] & 2U) != 0;
  report.late_bytes = low(row[kLateBytes]);
}

// A word for each length, which is often the lump. Its last bit says that all the rest are as long.
void put_packets(const Ask& ask, const Row& row, RowWriter& out) {
  std::size_t alike_from = ask.lengths.size();
  while (alike_from > 0 && ask.lengths[alike_from - 1] == ask.lengths.back()) --alike_from;
  for (std::size_t i = 0; i <= alike_from && i < ask.lengths.size(); ++i)
    out.word((ask.lengths[i] ^ row[kLump]) * 2 + (i == alike_from ? 1 : 0));
  for (const HoldSerial place : ask.places) out.word(ask.last - place);
}

void get_packets(RowReader& in, const Row& row, Report& report) {
  Ask& ask = report.ask;
  const bool joint = ask.with != 0;
  if (row[kPackets] > kMostAskedPackets || (joint && (!is_cap(ask.with) || ask.with == report.cap)))
    return in.fail();
  while (ask.lengths.size() < row[kPackets]) {
    const std::uint64_t word = in.word();
    ask.lengths.resize(word % 2 == 1 ? row[kPackets] : ask.lengths.size() + 1,
                       decode_length(word / 2 ^ row[kLump]));
  }
  while (joint && ask.places.size() < row[kPackets]) ask.places.push_back(ask.last - in.word());
}

void put(const GrantEntry& grant, Row& row) {
  row[0] = grant.cap;
  row[1] = ticks_down(grant.age);
  row[2] = static_cast<std::uint64_t>(grant.reply);
  put(grant.terms, row, 3);
  row[9] = grant.terms.lag / 1ms;
}

void get(const Row& row, GrantEntry& grant) {
  const std::uint64_t reply = std::min(row[2], static_cast<std::uint64_t>(Reply::kIfSilent));
  grant = {low(row[0]), terms_at(row, 3), span_of(row[1]), static_cast<Reply>(reply)};
  grant.terms.lag = decode_life(row[9]);
}

void put(const Welcome& welcome, Row& row) {
  row[0] = welcome.default_slice;
  row[1] = ticks_down(welcome.age);
}

void get(const Row& row, Welcome& welcome) { welcome = {decode_share(row[0]), span_of(row[1])}; }

// The other times count from the wait, because they then differ little within a frame.
void put(const TokensEntry& entry, Row& row) {
  const Tokens& tokens = entry.tokens;
  const std::int64_t wait = ticks_up(tokens.wait);
  row = {entry.cap,
         tokens.bytes,
         static_cast<std::uint64_t>(wait),
         static_cast<std::uint64_t>(ticks_down(tokens.until) - wait),
         zigzag(ticks_up(tokens.debt) - wait),
         encode_load(tokens.load),
         tokens.refused_through,
         tokens.with,
         tokens.place,
         encode_load(tokens.other_load)};
}

void get(const Row& row, TokensEntry& entry) {
  entry.cap = low(row[0]);
  entry.tokens = {.bytes = low(row[1]),
                  .wait = span_of(row[2]),
                  .until = instant_of(row[3] + row[2]),
                  .debt = span_of(unzigzag(row[4]) + row[2]),
                  .load = decode_load(low(row[5])),
                  .refused_through = row[6],
                  .with = low(row[7]),
                  .place = row[8],
                  .other_load = decode_load(low(row[9]))};
}

// ---- Sections

template <typename Entry>
void put_section(Kind kind, const Entry* entries, std::size_t count, RowWriter& out) {
  if (count == 0) return;
  out.word(count * kKinds + kind);
  Row row{};
  for (std::size_t i = 0; i < count; ++i) {
    const Row before = row;
    put(entries[i], row);
    out.row(row, before);
    if constexpr (std::is_same_v<Entry, ReportEntry>) put_packets(entries[i].report.ask, row, out);
  }
}

void get_entry(RowReader& in, std::uint64_t kind, Row& row, SliceBatch& batch) {
  in.row(row);
  switch (kind) {
    case kHoldings:
      return get(row, batch.holdings.emplace_back());
    case kGreeting:
      return get(row, batch.greeting.emplace());
    case kReports:
      get(row, batch.reports.emplace_back());
      return get_packets(in, row, batch.reports.back().report);
    case kGrants:
      return get(row, batch.grants.emplace_back());
    case kWelcome:
      return get(row, batch.welcome.emplace());
    case kTokens:
      return get(row, batch.tokens.emplace_back());
    default:
      return;
  }
}

enum Flag : std::uint8_t { kRepeated = 1, kGap = 2, kLossy = 4, kNamesSession = 8 };

}  // namespace

void pack(const SliceFrame& frame, std::string& out) {
  const int flags = (frame.repeated ? kRepeated : 0) | (frame.gap ? kGap : 0) | (frame.lossy ? kLossy : 0) |
                    (frame.names_session ? kNamesSession : 0);
  RowWriter writer(out);
  writer.row(
      {frame.sequence, frame.acknowledged, frame.stamp, frame.echo ? *frame.echo + std::uint64_t{1} : 0,
       static_cast<std::uint64_t>(ticks_down(frame.server_clock)), static_cast<std::uint64_t>(flags),
       static_cast<std::uint64_t>(frame.names_session ? frame.session : 0)},
      {});
  const SliceBatch& batch = frame.batch;
  put_section(kHoldings, batch.holdings.data(), batch.holdings.size(), writer);
  if (batch.greeting) put_section(kGreeting, &*batch.greeting, 1, writer);
  put_section(kReports, batch.reports.data(), batch.reports.size(), writer);
  put_section(kGrants, batch.grants.data(), batch.grants.size(), writer);
  if (batch.welcome) put_section(kWelcome, &*batch.welcome, 1, writer);
  put_section(kTokens, batch.tokens.data(), batch.tokens.size(), writer);
}

bool unpack(std::string_view bytes, SliceFrame& out) {
  RowReader in(bytes);
  Row header{};
  in.row(header);
  out.sequence = header[0];
  out.acknowledged = header[1];
  out.stamp = low(header[2]);
  out.echo = header[3] == 0 ? std::nullopt : std::optional(low(header[3] - 1));
  out.server_clock = instant_of(header[4]);
  out.repeated = (header[5] & kRepeated) != 0;
  out.gap = (header[5] & kGap) != 0;
  out.lossy = (header[5] & kLossy) != 0;
  out.names_session = (header[5] & kNamesSession) != 0;
  out.session = static_cast<std::int64_t>(header[6]);
  out.batch.clear();
  while (in.has_more()) {
    const std::uint64_t section = in.word();
    Row row{};
    for (std::uint64_t i = 0; i < section / kKinds && in.ok(); ++i)
      get_entry(in, section % kKinds, row, out.batch);
  }
  return in.ok();
}

}  // namespace tidegate
