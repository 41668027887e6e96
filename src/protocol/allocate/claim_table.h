#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <vector>

#include "allocate/flow_history.h"
#include "ledger/ledger.h"
#include "policy/plan.h"

namespace tidegate {

// What an account remembers of a server besides the Claim that the planner sees.
struct Claimant {
  FairnessVersion told_version = kNoFairness;
  bool slice_is_all = false;
  bool demand_is_reported = false;  // Its reports count as the cap's demand. Otherwise its asks do.
  double pooled_rate = 0;           // The rate that it last reported while its asks counted.
  Instant live_at = kLongAgo;       // Its last ask, or report of a rise.
  Instant sliceless_at = kLongAgo;  // The last plan that found it without a slice of its own.
  FlowHistory history;
};

// What a pool needs to know of the claim of a server that asks.
struct Standing {
  bool demand_is_reported = false;
  bool surges = false;
  bool flaps = false;
  bool has_slice = false;  // One that follows its reports.
  bool slice_is_all = false;
};

// The servers' claims on one cap, sorted by server. A place is valid until a claim is added or removed.
class ClaimTable {
 public:
  [[nodiscard]] std::size_t size() const { return servers_.size(); }
  [[nodiscard]] std::span<Claim> all() { return claims_; }
  [[nodiscard]] Claim& operator[](std::size_t place) { return claims_[place]; }
  [[nodiscard]] Claimant& claimant(std::size_t place) { return claimants_[place]; }
  [[nodiscard]] ServerIndex server(std::size_t place) const { return servers_[place]; }

  [[nodiscard]] bool has(ServerIndex server) const { return find(server).has_value(); }
  [[nodiscard]] Standing standing(Instant now, ServerIndex server) const;
  void note_ask(Instant now, ServerIndex server);
  void prefetch(ServerIndex server) const;
  void prefetch_first() const;

  // Tells a claim whether it is live, and whether its slice is new. Asks may wait so long for a frame.
  void follow_advance(Instant now, std::size_t place, Duration frame_gap);

  // Returns the place of the server's claim. If it had none, it gets an empty one.
  std::size_t open(ServerIndex server);
  void erase(ServerIndex server);

  // Removes an empty claim, but remembers for open() which advice its server has been given.
  void set_aside(std::size_t place);

 private:
  [[nodiscard]] std::optional<std::size_t> find(ServerIndex server) const;
  void remove(std::size_t place);

  absl::InlinedVector<ServerIndex, 12>
      servers_;  // Apart from the rest, so that a search reads little memory.
  mutable std::size_t last_found_ =
      0;  // A guess for the next search: each ask looks for its server three times.
  std::vector<Claimant> claimants_;
  std::vector<Claim> claims_;
  absl::flat_hash_map<ServerIndex, FairnessVersion> told_versions_;  // Of claims that were set aside.
};

}  // namespace tidegate
