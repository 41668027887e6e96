// Asks, answers and receipts are lists of small numbers, with the lowest bits first here:
//
//   ask      priority:2 markable:1 in_train:1 parts-1:2 has_age:1 holds_slice:1 after_stall:1
//            is_partial:1 is_tcp:1, bytes, [age in ms], and for each part:
//            has_demand:1 has_fairness:1 cap, [demand], [fairness version]
//   answer   fit:2 step, and then the refusing part, or debt:12 extension, both in milliseconds
//   receipt  used:1 has_left:1 step, [bytes left]
//
// Asks are numbered as they come. A step leads from the last number of its list to this one, in zigzag code.
#include "session/codec.h"

#include <algorithm>
#include <cmath>

#include "base/within.h"
#include "ledger/shares.h"

namespace tidegate {
namespace {

using Words = google::protobuf::RepeatedField<std::uint32_t>;

constexpr Duration kLongestSpan = 2 * kWindow;
constexpr float kHighestRate = 1e15F;
constexpr std::size_t kAddressesInPiece = 100;
constexpr std::size_t kMinimumBytes = 4;
constexpr std::size_t kAddressBytes = 8;
constexpr std::size_t kWordBytes = 5;
constexpr std::uint32_t kDebtValues = 1U << 12U;
static_assert(kLongestSpan < 1ms * kDebtValues);

class WordReader {
 public:
  explicit WordReader(const Words& words) : words_(words) {}
  [[nodiscard]] bool done() const { return next_ >= words_.size(); }
  std::uint32_t next() { return done() ? 0 : words_[next_++]; }

 private:
  const Words& words_;
  int next_ = 0;
};

// Steps of 0, -1, 1, -2 and so on become 0, 1, 2, 3, so that a short one either way is a small number.
[[nodiscard]] std::uint32_t step(AskId& last, AskId next) {
  const AskId from = std::exchange(last, next);
  return static_cast<std::uint32_t>(next >= from ? 2 * (next - from) : 2 * (from - next) - 1);
}

AskId take_step(AskId& last, std::uint32_t step) {
  return last = step % 2 == 0 ? last + step / 2 : last - step / 2 - 1;
}

[[nodiscard]] Ask read_ask(WordReader& words) {
  const std::uint32_t head = words.next();
  Ask ask{.bytes = words.next(),
          .precedence = {static_cast<Priority>(head & 3U), (head & 4U) != 0, (head & 1024U) != 0},
          .after_stall = (head & 256U) != 0,
          .age = (head & 64U) != 0 ? std::min<Duration>(1ms * words.next(), kLongestSpan) : 0s,
          .in_train = (head & 8U) != 0,
          .holds_slice = (head & 128U) != 0,
          .is_partial = (head & 512U) != 0};
  for (std::uint32_t i = 0; i <= (head >> 4U & 3U); ++i) {
    const std::uint32_t word = words.next();
    Ask::Part& part =
        ask.parts.emplace_back(Ask::Part{word >> 2U, (word & 1U) != 0 ? words.next() : ask.bytes});
    if ((word & 2U) != 0) part.fairness = static_cast<FairnessVersion>(words.next());
  }
  return ask;
}

}  // namespace

std::uint64_t channel_of(Ballot ballot, std::int64_t session) {
  return ballot + static_cast<std::uint64_t>(session) * 0x9e37'79b9'7f4a'7c15 * kMaxNodeIndex;
}

std::int32_t micros_until(Instant now, Instant time) {
  if (time <= now) return -static_cast<std::int32_t>(micros_since(now, time));
  return static_cast<std::int32_t>(to_micros(at_least(std::min(time - now, kLongestSpan))));
}

std::uint32_t micros_since(Instant now, Instant time) {
  return static_cast<std::uint32_t>(
      std::max<std::int64_t>(0, to_micros(at_most(std::clamp<Duration>(now - time, 0s, kLongestSpan)))));
}

Share granted_share(std::uint32_t share) { return share <= kLedgerLimit ? static_cast<Share>(share) : 0; }

Share held_share(std::uint32_t share) {
  return static_cast<Share>(std::min<std::uint32_t>(share, kLedgerLimit));
}

void write(const Report& report, wire::SliceReport& out) {
  out.set_cap(report.cap);
  out.set_fairness(report.fairness);
  out.set_reserve(report.reserve.now);
  out.set_reserve_if_silent(report.reserve.if_silent);
  out.set_process(report.reserve.process);
  write_queued_bytes(report.reserve.bytes, out);
  out.set_is_tcp(report.demand.is_tcp);
  if (report.demand.rate <= 0) return;
  out.set_rate(static_cast<float>(report.demand.rate));
  out.set_lump(static_cast<std::uint32_t>(report.demand.lump));
  out.set_noise_thousandths(static_cast<std::uint32_t>(std::min(1.0, report.demand.noise) * 1000));
  out.set_limit(static_cast<float>(report.demand.limit));
  out.set_pays_other_caps(report.demand.pays_other_caps);
  out.set_wanted(report.demand.wanted);
}

void write(Instant now, const Holding& holding, wire::SliceHolding& out) {
  write(holding.report, *out.mutable_report());
  if (holding.has_own_slice) out.set_slice(holding.slice);
  out.set_owed(holding.owed);
  out.set_owed_for_us(std::max(0, micros_until(now, holding.owed_until)));
  out.set_tokens_paid_in_us(std::max(0, micros_until(now, holding.tokens_paid_by)));
}

void write(const Advice& advice, wire::SliceAdvice& out) {
  out.set_cap(advice.cap);
  out.set_slice_is_all(advice.slice_is_all);
  if (advice.version == kNoFairness) return;
  out.set_version(advice.version);
  out.set_chance(advice.fairness.chance);
  out.set_fair_rate(advice.fairness.fair_rate);
  out.set_is_shared(advice.fairness.is_shared);
  out.set_full(advice.fairness.full);
  out.set_huge_trains(advice.fairness.huge_trains);
}

void write(const AddressList& list, absl::FunctionRef<wire::SliceBatch&(std::size_t)> batch_with_room) {
  std::span<const AddressList::Entry> left = list.entries;
  const bool has_minimums = std::ranges::any_of(left, [](const auto& entry) { return entry.minimum > 0; });
  const std::size_t each = kAddressBytes + (has_minimums ? kMinimumBytes : 0);
  do {
    const auto piece = left.first(std::min(left.size(), kAddressesInPiece * kAddressBytes / each));
    wire::AddressRates& out = *batch_with_room(kEntryBytes + each * piece.size()).add_addresses();
    out.set_cap(list.cap);
    out.set_follows(left.size() < list.entries.size());
    for (const AddressList::Entry& entry : piece) {
      out.add_keys(entry.key);
      out.add_rates(entry.rate);
      if (has_minimums) out.add_minimums(entry.minimum);
    }
    left = left.subspan(piece.size());
    out.set_is_followed(!left.empty());
  } while (!left.empty());
}

AddressList read(const wire::AddressRates& in) {
  AddressList piece{.cap = in.cap(), .is_first_piece = !in.follows(), .is_last_piece = !in.is_followed()};
  for (int i = 0; i < std::min(in.keys_size(), in.rates_size()); ++i) {
    const float minimum = i < in.minimums_size() ? within(in.minimums(i), 0, kHighestRate) : 0;
    piece.entries.push_back({in.keys(i), within(in.rates(i), 0, kHighestRate), minimum});
  }
  return piece;
}

Report read(const wire::SliceReport& in) {
  return {
      in.cap(),
      {within(in.rate(), 0, kHighestRate),
       std::max<double>(1, in.lump()),
       std::max<double>(1, in.lump()),
       std::min(1.0, in.noise_thousandths() / 1000.0),
       {},
       within(in.limit(), 0, kHighestRate),
       in.pays_other_caps(),
       in.is_tcp(),
       static_cast<float>(within(in.wanted(), 0, kHighestRate))},
      static_cast<FairnessVersion>(in.fairness()),
      {held_share(in.reserve()), held_share(in.reserve_if_silent()), in.process(), read_queued_bytes(in)}};
}

Holding read(Instant now, const wire::SliceHolding& in) {
  const auto after = [now](std::uint32_t span_us) {
    return now + std::min(micros(span_us), at_least(kLongestSpan));
  };
  return {.report = read(in.report()),
          .has_own_slice = in.has_slice(),
          .slice = held_share(in.slice()),
          .owed = held_share(in.owed()),
          .owed_until = after(in.owed_for_us()),
          .tokens_paid_by = after(in.tokens_paid_in_us())};
}

Advice read(const wire::SliceAdvice& in) {
  Advice advice{.cap = in.cap(),
                .version = static_cast<FairnessVersion>(in.version()),
                .slice_is_all = in.slice_is_all()};
  if (advice.version != kNoFairness)
    advice.fairness = {within(in.chance(), 0, 1), within(in.fair_rate(), 0, kHighestRate), in.is_shared(),
                       in.full(), in.huge_trains()};
  return advice;
}

void TokenCodec::write(const Ask& ask, OrderedStream& stream) {
  Words& words = *stream.batch(kWordBytes * (3 + 3 * ask.parts.size())).mutable_asks();
  words.Add(static_cast<std::uint32_t>(ask.precedence.priority) | (ask.precedence.markable ? 4U : 0U) |
            (ask.in_train ? 8U : 0U) | (ask.age > 0s ? 64U : 0U) | (ask.holds_slice ? 128U : 0U) |
            (ask.after_stall ? 256U : 0U) | (ask.is_partial ? 512U : 0U) |
            (ask.precedence.is_tcp ? 1024U : 0U) | static_cast<std::uint32_t>(ask.parts.size() - 1) << 4U);
  words.Add(ask.bytes);
  if (ask.age > 0s) words.Add(static_cast<std::uint32_t>(ask.age / 1ms));
  for (const Ask::Part& part : ask.parts) {
    const bool has_demand = part.demand != ask.bytes;
    const bool has_fairness = part.fairness != kNoFairness;
    words.Add(part.cap << 2U | (has_demand ? 1U : 0U) | (has_fairness ? 2U : 0U));
    if (has_demand) words.Add(part.demand);
    if (has_fairness) words.Add(part.fairness);
  }
}

void TokenCodec::write(const Receipt& receipt, Instant used_by, OrderedStream& stream) {
  wire::SliceBatch& batch = stream.batch(2 * kWordBytes);
  if (!batch.has_receipts_used_by() || instant_of(batch.receipts_used_by(), used_by) < used_by)
    batch.set_receipts_used_by(stamp_of(used_by));
  batch.add_receipts(step(last_receipt_, receipt.ask) << 2U | (receipt.left > 0 ? 2U : 0U) |
                     (receipt.used ? 1U : 0U));
  if (receipt.left > 0) batch.add_receipts(receipt.left);
}

// A batch's tokens all end with its first.
void TokenCodec::write(const Answer& answer, OrderedStream& stream, Instant due) {
  wire::SliceBatch& batch = stream.batch(2 * kWordBytes, due);
  batch.add_answers(step(last_answer_, answer.ask) << 2U | static_cast<std::uint32_t>(answer.fit));
  if (answer.fit == Fit::kNoRoom) return batch.add_answers(answer.refuser);
  const auto debt =
      std::chrono::ceil<std::chrono::milliseconds>(std::min(at_least(answer.debt), kLongestSpan));
  batch.add_answers(debt.count() + answer.extension.count() * kDebtValues);
  const Stamp until = stream.other_clock(answer.until);
  if (!batch.has_tokens_until() || static_cast<std::int32_t>(until - batch.tokens_until()) < 0)
    batch.set_tokens_until(until);
}

void TokenCodec::read_asks(const wire::SliceBatch& batch, absl::FunctionRef<void(AskId, const Ask&)> take) {
  for (WordReader words(batch.asks()); !words.done();) take(++last_ask_, read_ask(words));
}

void TokenCodec::read_caps(const wire::SliceBatch& batch, absl::FunctionRef<void(CapId)> take) {
  for (WordReader words(batch.asks()); !words.done();) {
    const Ask ask = read_ask(words);
    for (const Ask::Part& part : ask.parts) take(part.cap);
  }
}

void TokenCodec::read_receipts(const wire::SliceBatch& batch, absl::FunctionRef<void(const Receipt&)> take) {
  for (WordReader words(batch.receipts()); !words.done();) {
    const std::uint32_t head = words.next();
    take({take_step(last_receipt_, head >> 2U), (head & 1U) != 0, (head & 2U) != 0 ? words.next() : 0});
  }
}

void TokenCodec::read_answers(Instant now, const wire::SliceBatch& batch,
                              absl::FunctionRef<void(const Answer&)> take) {
  const Instant until = batch.has_tokens_until() ? instant_of(batch.tokens_until(), now) : kLongAgo;
  for (WordReader words(batch.answers()); !words.done();) {
    const std::uint32_t head = words.next();
    const std::uint32_t detail = words.next();
    Answer answer{take_step(last_answer_, head >> 2U), std::min(static_cast<Fit>(head & 3U), Fit::kRoom)};
    if (answer.fit == Fit::kNoRoom) {
      answer.refuser = static_cast<std::uint8_t>(detail);
    } else {
      answer.until = until;
      answer.debt = std::min<Duration>(1ms * (detail % kDebtValues), kLongestSpan);
      answer.extension = 1ms * (detail / kDebtValues);
    }
    take(answer);
  }
}

std::size_t TokenCodec::count_asks(const wire::SliceBatch& batch) {
  TokenCodec codec;
  codec.read_asks(batch, [](AskId, const Ask&) {});
  return codec.last_ask_;
}

}  // namespace tidegate
