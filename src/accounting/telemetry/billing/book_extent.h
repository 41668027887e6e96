#pragma once

#include <map>
#include <set>
#include <vector>

#include "absl/status/status.h"
#include "telemetry/billing/recovery/reconciler.h"
#include "telemetry/gatherer.h"

namespace tidegate::telemetry {

// How much of the region's usage one replica holds.
struct BookExtent {
  bool whole = false;
  std::set<NodeId> copied;  // See Reconciler.
  bool silent = false;      // It does not answer.
  bool runs = false;        // Its node is heard, so if it is silent, its disk may only be slow.
};

// A replica that is missing has not been asked yet, and is taken to be copying.
using Holdings = std::map<NodeId, BookExtent>;

// Whether the `remaining` replicas would keep all usage without `leaver`. `for_good` is the operator's word
// that a leaver which does not answer will never be back. Unavailable if waiting may help.
[[nodiscard]] absl::Status check_removal(const Holdings& holdings, NodeId leaver,
                                         const std::vector<NodeId>& remaining, bool for_good);

// Keeps asking the other replicas what they hold.
class BookExtentWatch {
 public:
  BookExtentWatch(NodeId self, const Reconciler& reconciler, Gatherer& gatherer)
      : self_(self), reconciler_(reconciler), gatherer_(gatherer) {}

  void set_peers(std::vector<NodeId> peers) { peers_ = std::move(peers); }
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const { return next_round_; }

  [[nodiscard]] Holdings holdings() const;

 private:
  NodeId self_;
  const Reconciler& reconciler_;
  Gatherer& gatherer_;
  std::vector<NodeId> peers_;
  Holdings heard_;
  Instant next_round_ = kLongAgo;
};

}  // namespace tidegate::telemetry
