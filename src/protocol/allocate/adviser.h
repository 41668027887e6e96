#pragma once

#include "allocate/cap_state.h"
#include "allocate/claim_table.h"
#include "allocate/fleet_view.h"
#include "allocate/listeners.h"

namespace tidegate {

// Tells a cap's servers whether it is full, and what part of its traffic can pass. Servers with slices are
// told of a change at once. Most others hear of it when they next ask.
class Adviser {
 public:
  // It writes the cap's `fairness`.
  Adviser(CapState& cap, FleetView& fleet) : cap_(cap), fleet_(fleet) {}

  [[nodiscard]] bool has_advice() const { return version_ != kNoFairness; }

  // Call it once the ledger has had all the plan's proposals.
  void follow(Instant now, const Plan& plan, ClaimTable& claims, const Ledger& ledger);

  // The server has asked, and goes by the advice of version `known`.
  void note_ask(Instant now, ServerIndex server, FairnessVersion known, bool slice_is_all);

 private:
  [[nodiscard]] bool is_news(Instant now, const Fairness& planned) const;
  void tell(Instant now, ServerIndex server, bool slice_is_all);

  CapState& cap_;
  FleetView& fleet_;
  Listeners listeners_;
  Instant changed_at_ = kLongAgo;
  Instant answered_at_ = kLongAgo;
  ServerIndex last_answered_ = 0;
  FairnessVersion version_ = kNoFairness;
  FairnessVersion last_version_ = kNoFairness;
};

}  // namespace tidegate
