#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <vector>

#include "ledger/ledger.h"
#include "policy/messages.h"
#include "policy/plan.h"

namespace tidegate {

// One server, as the accounts see it.
struct ServerView {
  Reach reach = Reach::kSilent;
  bool gone = false;    // Proved to have no lease, or stopped.
  bool lapsed = false;  // Proved to have no short lease. Its slices stay as they are, and it may have tokens.
  Instant lease_ended_by = kLongAgo;
  Instant unfit_until = kLongAgo;  // To host a pool.
  std::uint32_t session = 0;       // Never reused by this owner.
  Duration round_trip{};           // Nearly every one is shorter.
  Duration sound_round_trip{};     // The usual one, or 0 while the path loses frames.
  absl::btree_set<CapId> claims;
};

// The servers as a pool sees them.
class Askers {
 public:
  virtual ~Askers() = default;
  virtual void send(Instant now, ServerIndex server, const Advice& advice) = 0;
  virtual void send(Instant now, ServerIndex server, const Answer& answer) = 0;

  Duration frame_gap{};             // Between a busy server's batches of asks.
  std::vector<ServerView> servers;  // By index.
};

// The servers as every cap's account sees them, and its way to reach them. Messages arrive in order, or their
// session ends.
class FleetView : public Askers {
 public:
  using Askers::send;
  virtual void send(Instant now, CapId cap, const Grant& grant) = 0;

  // With no terms, the server no longer hosts the pool.
  virtual void send(Instant now, ServerIndex host, CapId cap, const std::optional<PoolTerms>& pool) = 0;

  LedgerTerms terms;
  std::vector<ServerIndex> roster;
  double hosted_arrivals = tuning::kHostedArrivals;
  Planner planner = plan;
};

// A share that a cap was short of, because a silent server held it.
struct Stranded {
  CapId cap = 0;
  ServerIndex server = 0;
  double fraction = 0;
};

}  // namespace tidegate
