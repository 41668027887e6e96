#include "slices/codec.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "slices/shares.h"

namespace tidegate {
namespace {

constexpr std::uint32_t kLongestPacket = 1 << 17;

static_assert(std::has_single_bit(kMaxNodeIndex), "or the sum below would name another owner once it wraps");

// Stands for a ballot and a session together, and names the same owner as the ballot does. The odd factor
// keeps sessions apart that are a few ballots' worth of microseconds from each other.
[[nodiscard]] Ballot mixed(Ballot ballot, std::int64_t session) {
  return ballot + static_cast<std::uint64_t>(session) * 0x9e37'79b9'7f4a'7c15 * kMaxNodeIndex;
}

}  // namespace

void write_frame(const SliceFrame& frame, Spelling spelling, Ballot ballot, wire::SliceMessage& out) {
  if (spelling == Spelling::kPacked) {
    out.set_ballot(mixed(ballot, frame.session));
    pack(frame, *out.mutable_packed_frame());
  } else {
    out.set_ballot(ballot);
    encode(frame, *out.mutable_frame());
  }
}

bool read_frame(const wire::SliceMessage& message, Ballot ballot, std::int64_t session, SliceFrame& out) {
  if (message.has_frame()) {
    decode(message.frame(), out);
    return message.ballot() == ballot;
  }
  if (!message.has_packed_frame() || !unpack(message.packed_frame(), out)) return false;
  if (!out.names_session) out.session = session;
  return message.ballot() == mixed(ballot, out.session);
}

std::size_t written_bytes(const SliceFrame& frame, Spelling spelling) {
  wire::SliceMessage message;
  write_frame(frame, spelling, 0, message);
  return message.ByteSizeLong();
}

std::uint32_t encode_load(float load) {
  return static_cast<std::uint32_t>(std::ceil(std::min(load, 1000.0F) * 10));
}

float decode_load(std::uint32_t tenths) { return static_cast<float>(tenths) / 10; }

std::uint32_t encode_life(Duration life) {
  return static_cast<std::uint32_t>(std::max<std::int64_t>(0, life / 1ms));
}

Duration decode_life(std::uint64_t count_ms) {
  return std::chrono::milliseconds{std::min<std::uint64_t>(count_ms, kLongestTokenHold / 1ms)};
}

std::uint32_t encode_patience(Duration patience) {
  return patience < kLongestHold ? std::max(1U, encode_life(patience)) : 0;
}

Duration decode_patience(std::uint64_t count_ms) {
  return count_ms == 0 ? kLongestHold : std::min(kLongestHold, decode_life(count_ms));
}

Regime decode_regime(std::uint64_t regime) {
  return static_cast<Regime>(std::min(regime, static_cast<std::uint64_t>(Regime::kOver)));
}

Share decode_share(std::uint64_t share) {
  return static_cast<Share>(std::min<std::uint64_t>(share, kLedgerLimit));
}

std::uint32_t decode_length(std::uint64_t length) {
  return static_cast<std::uint32_t>(std::min<std::uint64_t>(length, kLongestPacket));
}

Demand decode_demand(double rate, std::uint32_t lump, std::uint32_t arrivals) {
  return {std::isfinite(rate) ? std::clamp(rate, 0.0, 1e15) : 0, std::max<double>(1, lump),
          static_cast<double>(arrivals)};
}

std::uint32_t encode_lump(const Demand& demand) {
  return demand.rate > 0 ? static_cast<std::uint32_t>(std::min(demand.lump, 4e9)) : 0;
}

std::uint32_t encode_arrivals(const Demand& demand) {
  return demand.rate > 0 ? static_cast<std::uint32_t>(std::min(demand.arrivals + 0.5, 16000.0)) : 0;
}

Instant decode_instant(std::int64_t count_us) {
  return instant_at_micros(std::clamp(count_us, to_micros(kLongAgo), to_micros(kNever)));
}

Duration age_of(Instant now, Instant since) {
  return std::max<Duration>(0s, at_most(std::min(now - since, 2 * kWindow)));
}

Duration wait_for(Instant now, Instant time) {
  return time <= now ? -age_of(now, time) : at_least(std::min<Duration>(time - now, 60s));
}

}  // namespace tidegate
