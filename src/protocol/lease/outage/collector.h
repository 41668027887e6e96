#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <vector>

#include "lease/peak.h"
#include "lease/sender.h"
#include "lease/server/server_context.h"
#include "lease/server/version_gate.h"
#include "lease/server_quorum.h"
#include "lease/timing.h"

namespace tidegate::lease {

// Gathers the roster's pledges for as long as other servers ask, so that they need not all poll each other.
//
// Servers that find no proof go round the candidates, so a few of them keep many collectors at work. Each
// would poll the whole roster, and crowd out the heartbeats that could end the trouble. So without a proof a
// collector has a budget of polls, which grows with the requests that it gets. A proof needs most of the
// roster to be asking, and those pay for it.
class Collector {
 public:
  explicit Collector(ServerContext& context)
      : context_(context), polls_(context.outbox), proofs_(context.outbox), reminders_(context.outbox) {}

  // Pledges count only within one roster: in another, the same name may be another process, which vouches.
  void roster_changed();
  void version_changed(Instant now);

  void on_request(Instant now, NodeId from, const wire::PledgeRequest& request);
  void on_pledge(Instant now, NodeId from, const wire::Pledges& pledge);

  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const { return next_poll_ < wanted_until_ ? next_poll_ : kNever; }

 private:
  void count(Instant now, std::uint16_t server);
  void excuse_most(Instant now);
  void remind(Instant now);
  void answer(Instant now, NodeId asker, std::uint64_t stamp);

  ServerContext& context_;
  Sender polls_;
  Sender proofs_;
  Sender reminders_;
  std::vector<VersionGate> pledges_;  // By server.
  std::vector<Instant> answered_;  // Likewise: when the last poll that it answered was sent, plus any rest.
  std::uint64_t newest_version_ = 0;  // Among the pledges.
  ServerQuorum tally_;
  std::uint64_t spell_ = 0;                         // See wire::Reminder.
  absl::btree_map<NodeId, std::uint64_t> waiting_;  // The stamps of askers that were told "not yet".
  Peak wanted_length_{3 * kPledgeGap};
  Instant wanted_until_ = kLongAgo;
  Instant next_poll_ = kLongAgo;
  Instant paid_by_ = kLongAgo;  // When the budget will have covered the polls so far.
};

}  // namespace tidegate::lease
