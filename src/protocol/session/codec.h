#pragma once

#include <absl/functional/function_ref.h>
#include <cmath>

#include <optional>

#include "lease/terms.h"
#include "policy/messages.h"
#include "session/ordered_stream.h"

// Encodes and decodes the structs of policy/messages.h for an OrderedStream. A value that is read is brought
// within its range, or left out. Errors fall on the safe side: the server takes a doubtful share to be
// smaller, and the owner takes it to be larger.
namespace tidegate {

// Reports and notices of reserves have the same fields for these.
void write_queued_bytes(const QueuedBytes& bytes, auto& out) {
  out.set_most_bytes(bytes.most);
  out.set_seen_bytes(bytes.seen);
  out.set_is_stalled(bytes.is_stalled);
}

[[nodiscard]] QueuedBytes read_queued_bytes(const auto& in) {
  const auto amount = [](float bytes) { return bytes > 0 && std::isfinite(bytes) ? bytes : 0; };
  return {amount(in.most_bytes()), amount(in.seen_bytes()), in.is_stalled()};
}

// The most bytes that one entry takes. Asks, answers, receipts and lists of addresses have their own sizes.
inline constexpr std::size_t kEntryBytes = 96;

// Ties a frame to its ballot and session.
[[nodiscard]] std::uint64_t channel_of(Ballot ballot, std::int64_t session);

// The time until `time`, made long enough that a receiver which counts it from its arrival, on its own clock,
// does not end early. Negative for the past.
[[nodiscard]] std::int32_t micros_until(Instant now, Instant time);

// The time since `time`, made short enough that a receiver does not count back too far.
[[nodiscard]] std::uint32_t micros_since(Instant now, Instant time);

[[nodiscard]] Share granted_share(std::uint32_t share);
[[nodiscard]] Share held_share(std::uint32_t share);

void write(const Report& report, wire::SliceReport& out);
void write(Instant now, const Holding& holding, wire::SliceHolding& out);
void write(const Advice& advice, wire::SliceAdvice& out);
void write(const AddressList& list, absl::FunctionRef<wire::SliceBatch&(std::size_t bytes)> batch_with_room);
[[nodiscard]] AddressList read(const wire::AddressRates& in);
[[nodiscard]] Report read(const wire::SliceReport& in);
[[nodiscard]] Holding read(Instant now, const wire::SliceHolding& in);
[[nodiscard]] Advice read(const wire::SliceAdvice& in);

// One end's place in the numbering of a session's asks, answers and receipts.
class TokenCodec {
 public:
  static void write(const Ask& ask, OrderedStream& stream);
  void write(const Receipt& receipt, Instant used_by, OrderedStream& stream);
  void write(const Answer& answer, OrderedStream& stream, Instant due);

  void read_asks(const wire::SliceBatch& batch, absl::FunctionRef<void(AskId, const Ask&)> take);
  static void read_caps(const wire::SliceBatch& batch, absl::FunctionRef<void(CapId)> take);  // Of its asks.
  void read_receipts(const wire::SliceBatch& batch, absl::FunctionRef<void(const Receipt&)> take);
  void read_answers(Instant now, const wire::SliceBatch& batch, absl::FunctionRef<void(const Answer&)> take);

  [[nodiscard]] static std::size_t count_asks(const wire::SliceBatch& batch);

 private:
  AskId last_ask_ = 0;
  AskId last_answer_ = 0;
  AskId last_receipt_ = 0;
};

}  // namespace tidegate
