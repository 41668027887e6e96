#pragma once

#include <algorithm>
#include <array>
#include <optional>
#include <string_view>

#include "telemetry/lines.h"

// A cap's traffic over all servers, with its drops split by cause.
namespace tidegate::telemetry {

// Every cause but the first four drops traffic that the cap had room for.
enum class Cause : std::uint8_t {
  kOverCap,
  kBlocked,
  kOverCeiling,
  kOtherCap,
  kSliceLag,
  kStrandedShare,
  kNoLease,
  kBurst,
  kFullSocket,
  kTooBig,
  kNotSent
};
inline constexpr std::array kCauses = {Cause::kOverCap,  Cause::kBlocked,  Cause::kOverCeiling,
                                       Cause::kOtherCap, Cause::kSliceLag, Cause::kStrandedShare,
                                       Cause::kNoLease,  Cause::kBurst,    Cause::kFullSocket,
                                       Cause::kTooBig,   Cause::kNotSent};

[[nodiscard]] std::string_view to_string(Cause cause);

[[nodiscard]] constexpr bool is_below_cap(Cause cause) { return cause > Cause::kOtherCap; }

// Whether a shadow group really loses such packets.
[[nodiscard]] constexpr bool hits_shadow(Cause cause) {
  return cause == Cause::kOtherCap || cause == Cause::kFullSocket || cause == Cause::kTooBig ||
         cause == Cause::kNotSent;
}

[[nodiscard]] Cause cause_of(DropCause cause);

// Stops at zero.
[[nodiscard]] constexpr std::uint64_t minus(std::uint64_t from, std::uint64_t amount) {
  return from - std::min(from, amount);
}

[[nodiscard]] inline std::uint64_t cap_bytes(const Line& line) { return line.cap.bits_per_second / 8; }

// Drops below the cap are notable, and make an event, once they are over this part of what was offered.
inline constexpr double kNotableLoss = 0.01;

[[nodiscard]] constexpr bool is_notable(std::uint64_t dropped, std::uint64_t offered) {
  return static_cast<double>(dropped) > kNotableLoss * static_cast<double>(offered);
}

// In bytes. In shadow mode `dropped` is what enforcing would have dropped. All were counted, but for the
// drops by kFullSocket, which are an estimate and not among the offered bytes.
struct Traffic {
  std::uint64_t offered = 0;
  std::uint64_t forwarded = 0;
  std::array<std::uint64_t, kCauses.size()> dropped{};

  // Of the forwarded bytes.
  std::uint64_t marked = 0;
  std::uint64_t waited_byte_millis = 0;
  std::uint64_t longest_wait_micros = 0;

  // Of the bytes that were too big, those that the cap had no room for either.
  std::uint64_t too_big_over_cap = 0;

  // Of one second's `dropped`, the provider's faults at the packets' other end. Shadow mode spares none.
  std::array<std::uint64_t, kCauses.size()> at_other_end{};

  [[nodiscard]] std::uint64_t& dropped_by(Cause cause) { return dropped[static_cast<std::size_t>(cause)]; }
  [[nodiscard]] std::uint64_t dropped_by(Cause cause) const {
    return dropped[static_cast<std::size_t>(cause)];
  }
  [[nodiscard]] std::uint64_t all_dropped() const;
  [[nodiscard]] Traffic below_cap() const;  // With only those of the drops.
  [[nodiscard]] std::uint64_t dropped_below_cap() const { return below_cap().all_dropped(); }
  [[nodiscard]] Traffic without_drops_of(const Traffic& part) const;
  [[nodiscard]] std::optional<Cause> main_cause() const;  // Of the most bytes.
  // The provider's main cause if its loss is notable, as no flood excuses that. Otherwise the main cause.
  [[nodiscard]] std::optional<Cause> leading_cause() const;
  void add(const Traffic& other);
};

// Of a Line or of Traffic.
[[nodiscard]] double mean_wait_millis(const auto& bytes) {
  return bytes.forwarded == 0 ? 0 : static_cast<double>(bytes.waited_byte_millis) / bytes.forwarded;
}

// Splits the drops of all servers' lines for one cap and second by cause. A server labels its drops by what
// it knew at the time; whatever the cap turns out to have had no room for is over the cap. `socket_bytes`
// never reached a meter, and `stranded` says that a silent server held part of the cap.
[[nodiscard]] Traffic attribute(const Line& sum, std::uint64_t socket_bytes, bool stranded);

}  // namespace tidegate::telemetry
