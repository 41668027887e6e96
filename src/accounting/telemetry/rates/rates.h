#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/node_id.h"
#include "telemetry/explain/blame.h"
#include "telemetry/explain/traffic.h"

namespace tidegate::telemetry {

// The sum of all servers' records of one cap in one second.
struct CapSum {
  Line line;
  std::uint64_t socket_bytes = 0;
  std::size_t servers = 0;
  std::vector<Line> ceilings;
  Profile profile;

  // Adds one server's record. That server's socket lost `socket_loss` packets for each that was read.
  void add(const Line& more, double socket_loss);
  // The sum, with each ceiling's drops blamed on that ceiling as far as it was full over all servers.
  [[nodiscard]] Line with_ceilings_judged() const;
  [[nodiscard]] Traffic traffic() const { return attribute(with_ceilings_judged(), socket_bytes, false); }
  [[nodiscard]] CapSecond pooled(bool has_all_servers) const;
  void take_labels(const CapSecond& judged);
};

using CapSums = std::map<Key, CapSum>;

// Whether packets waited, and the cap would be full if that many servers each forwarded as much.
[[nodiscard]] bool may_be_held_at_cap(const Line& line, std::size_t servers);

// An estimate of the bytes of this cap that a full socket lost.
[[nodiscard]] std::uint64_t socket_bytes_of(const Line& line, double socket_loss);

// One cap's bytes in one second, over all servers.
struct CapRate {
  Key key = 0;
  Rate cap;
  std::uint64_t offered = 0;
  std::uint64_t forwarded = 0;
  std::uint64_t dropped = 0;
  std::uint64_t dropped_below_cap = 0;
  std::uint64_t shadow_dropped = 0;  // Forwarded all the same, and not among `dropped`.
  std::optional<Cause> cause;        // Of most drops or, if there are none, of most that shadow mode spared.
  std::optional<Cause> cause_below_cap;
  std::optional<Cause> cause_beside_lag;  // Likewise without kSliceLag, if what is left is notable.
  std::uint16_t servers = 0;
  bool shadow = false;
  bool full = false;  // The cap itself held traffic back.

  bool operator==(const CapRate&) const = default;
};

[[nodiscard]] CapRate rate_of(Key key, const CapSum& sum, const Traffic& traffic);

struct Rates {
  Second second = 0;
  std::vector<NodeId> missing;  // Servers whose traffic is left out, in whole or in part.
  std::vector<CapRate> caps;    // Sorted by key.
  std::uint64_t digest = 0;     // Of the caps. Two replicas that heard the same servers agree on it.
  bool is_early = false;        // Only later seconds will show whose loss some drops are.
  std::set<NodeId> passed;      // Servers that will not come up with that second.
  std::vector<NodeId>
      unknown;  // Servers that are missing, or have left since, and may have run in that second.
};

}  // namespace tidegate::telemetry
