#pragma once

#include <absl/container/btree_set.h>

#include <cstdint>
#include <vector>

#include "base/minimum_table.h"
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
  Instant answered_again_at = kLongAgo;  // After it had last been overdue.
  Instant flaps_until = kLongAgo;        // It has been silent more than once of late.
  Instant watched_until = kLongAgo;      // It holds so much of a full cap that its silence must show.
  std::uint32_t session = 0;             // Never reused by this owner.
  Duration round_trip{};                 // Nearly every one is shorter.
  Duration usual_round_trip{};
  Duration lateness{};                 // See PathGauge.
  std::optional<ProcessMark> process;  // As it has greeted, unless it is gone.
  absl::btree_set<CapId> claims;
};

// The servers as every cap's account sees them, and its way to reach them. Messages arrive in order, or their
// session ends.
class FleetView {
 public:
  virtual ~FleetView() = default;
  virtual void send(Instant now, CapId cap, const Grant& grant) = 0;
  virtual void send(Instant now, ServerIndex server, const Advice& advice) = 0;
  virtual void send(Instant now, ServerIndex server, const AddressList& answer) = 0;
  virtual void send(Instant now, ServerIndex server, const Answer& answer) = 0;

  [[nodiscard]] bool gets_no_tokens(Instant now, ServerIndex server) const {
    const Reach reach = servers[server].reach;
    return reach == Reach::kFar || (now >= terms.vouched_until && reach != Reach::kSilent);
  }

  LedgerTerms terms;

  bool is_moving = false;  // As in the OwnerLease.
  Duration frame_gap{};    // Between a busy server's batches of asks.
  Duration spacing{};      // For how long even urgent news for a server may wait for its datagram.
  Duration backlog{};      // For so long frames have lately lain unread.
  std::vector<ServerIndex> roster;
  std::vector<ServerView> servers;  // By index.
  Planner planner = plan;
  const MinimumTable* minimums = nullptr;
};

// A share that a cap was short of, because a silent server held it.
struct Stranded {
  CapId cap = 0;
  ServerIndex server = 0;
  double fraction = 0;
};

}  // namespace tidegate
