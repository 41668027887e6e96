#pragma once

#include <array>
#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "base/lease_state.h"
#include "telemetry/billing/usage_book.h"
#include "telemetry/explain/talkers.h"
#include "telemetry/explain/traffic.h"
#include "telemetry/gatherer.h"

namespace tidegate::telemetry {

struct ExplainedSecond {
  Traffic traffic;
  Rate cap;  // Zero in a second without traffic.
  bool shadow = false;
  std::map<Serial, std::uint64_t> refusals;  // The bytes behind kOtherCap, by the other group.

  // The traffic with only the drops that happened, or only those that shadow mode spared it.
  [[nodiscard]] Traffic real_drops() const;
  [[nodiscard]] Traffic shadow_drops() const;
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
  std::uint64_t unsent_without_lease = 0;        // In shadow mode.
  Second seconds_on_even_share = 0;  // Of the same: leased, but with K or fewer servers to vouch for it.
  std::uint64_t socket_dropped_packets = 0;  // Of all groups, in the seconds with this one's traffic.
  std::uint64_t socket_bytes = 0;            // The estimate of this cap's part in them. Not in `sum`.
  std::uint64_t shadow_dropped = 0;          // Those of the drops in `sum` that shadow mode forwarded.
  bool is_far = false;                       // From an owner of slices, at some time in the span.
};

struct ExplainedDirection {
  std::vector<ExplainedSecond> seconds;  // One for each second of the span.
  Traffic total;
  std::vector<Carrier> carriers;
  std::set<std::uint16_t> stranded_on;
  Ranking talkers;
  std::vector<Line> busiest_ceilings;  // Their sums over the span, each with its last cap.
  std::vector<NamedGroup>
      other_groups;  // Behind kOtherCap, the most often seen first. The Hub adds the names.
};

// A server whose part of the picture is absent or blurred.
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

// Puts together the answers of the servers that were `asked` for a group's detail. Replicas' answers only add
// reasons, so the figures are complete without them.
[[nodiscard]] Explanation explain(Span span, const std::vector<NodeId>& asked, const Answers& answers,
                                  const ServerAccounts& accounts);

}  // namespace tidegate::telemetry
