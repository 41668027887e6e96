#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "lease/terms.h"
#include "policy/messages.h"
#include "session/ordered_stream.h"

// The structs of policy/messages.h, as an OrderedStream carries them. Whatever is read is within its range,
// or is left out: in doubt a share is taken to be smaller by the server that gets it, and larger by the
// owner.
namespace tidegate {

// No entry but an ask, an answer, a receipt or a list of addresses is larger.
inline constexpr std::size_t kEntryBytes = 96;

// Ties a frame to its ballot and session.
[[nodiscard]] std::uint64_t channel_of(Ballot ballot, std::int64_t session);

// A span that surely reaches `time` from any later moment on any clock. Negative for the past.
[[nodiscard]] std::int32_t micros_until(Instant now, Instant time);

// One that surely does not reach back before `time`.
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
