#pragma once

#include <array>
#include <optional>
#include <set>
#include <string_view>
#include <vector>

#include "base/lease_state.h"
#include "telemetry/billing/usage_book.h"
#include "telemetry/explain/talkers.h"
#include "telemetry/gatherer.h"

namespace tidegate::telemetry {

// Every cause but the first three drops traffic that the cap had room for.
enum class Cause : std::uint8_t {
  kOverCap,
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
inline constexpr std::array kCauses = {
    Cause::kOverCap, Cause::kOverCeiling, Cause::kOtherCap,   Cause::kSliceLag, Cause::kStrandedShare,
    Cause::kNoLease, Cause::kBurst,       Cause::kFullSocket, Cause::kTooBig,   Cause::kNotSent};

[[nodiscard]] std::string_view to_string(Cause cause);

[[nodiscard]] constexpr bool is_below_cap(Cause cause) { return cause > Cause::kOtherCap; }

// Whether a shadow group really loses such packets.
[[nodiscard]] constexpr bool hits_shadow(Cause cause) {
  return cause == Cause::kOtherCap || cause == Cause::kFullSocket || cause == Cause::kTooBig ||
         cause == Cause::kNotSent;
}

[[nodiscard]] Cause cause_of(DropCause cause);

// In bytes. In shadow mode `dropped` is what enforcing would have dropped.
struct Traffic {
  std::uint64_t offered = 0;
  std::uint64_t forwarded = 0;
  std::array<std::uint64_t, kCauses.size()> dropped{};

  // Of the forwarded bytes.
  std::uint64_t marked = 0;
  std::uint64_t waited_byte_millis = 0;
  std::uint64_t longest_wait_micros = 0;

  [[nodiscard]] std::uint64_t& dropped_by(Cause cause) { return dropped[static_cast<std::size_t>(cause)]; }
  [[nodiscard]] std::uint64_t dropped_by(Cause cause) const {
    return dropped[static_cast<std::size_t>(cause)];
  }
  [[nodiscard]] std::uint64_t all_dropped() const;
  [[nodiscard]] Traffic below_cap() const;  // With only those of the drops.
  [[nodiscard]] std::uint64_t dropped_below_cap() const { return below_cap().all_dropped(); }
  [[nodiscard]] std::optional<Cause> main_cause() const;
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

struct ExplainedSecond {
  Traffic traffic;
  Rate cap;  // Zero in a second without traffic.
  bool shadow = false;
};

// A server that saw some of a cap's traffic.
struct Carrier {
  std::uint16_t server = 0;
  Line sum;
  std::uint64_t peak_offered = 0;
  Second last_second = 0;  // With traffic all through. `last` is that second's line.
  Line last;
  LeaseState lease_state = LeaseState::kLeased;  // In its last recorded second.
  Second seconds_without_lease = 0;              // Of those with traffic.
  std::uint64_t socket_dropped_packets = 0;      // Of all groups, in the seconds with this one's traffic.
};

struct ExplainedDirection {
  std::vector<ExplainedSecond> seconds;  // One for each second of the span.
  Traffic total;
  std::vector<Carrier> carriers;
  std::set<std::uint16_t> stranded_on;
  Ranking talkers;
  std::vector<NamedGroup>
      other_groups;  // Behind kOtherCap, the most often seen first. The Hub adds the names.
};

// A node whose part of the picture is absent or blurred.
struct Blank {
  enum class Kind : std::uint8_t { kNoAnswer, kNotRecorded, kRemoved, kAveraged, kEstimated };

  NodeId node;
  Kind kind = Kind::kNoAnswer;
  Second seconds = 0;

  bool operator==(const Blank&) const = default;
};

[[nodiscard]] std::string_view to_string(Blank::Kind kind);

struct Explanation {
  Span span;  // What was asked for, less the time before the region's first server began.
  std::array<ExplainedDirection, 2> directions;
  std::vector<Blank> blanks;
  std::vector<bool> lacking;  // For each second of the span, whether some server's traffic may be left out.
};

// Puts together the answers of the nodes that were `asked` for a group's detail.
[[nodiscard]] Explanation explain(Span span, const std::vector<NodeId>& asked, const Answers& answers,
                                  const ServerAccounts& accounts);

}  // namespace tidegate::telemetry
