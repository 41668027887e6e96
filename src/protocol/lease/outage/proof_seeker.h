#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "lease/peak.h"
#include "lease/sender.h"
#include "lease/server/server_context.h"
#include "lease/server/version_gate.h"
#include "lease/timing.h"

namespace tidegate::lease {

// Asks collectors for proof that N - K servers have pledged, and writes the LeaseTerms' `headless_until`.
//
// Every server tries the same candidates in the same order, a few at a time, so that only a few collectors
// are at work however large the fleet is.
class ProofSeeker {
 public:
  explicit ProofSeeker(ServerContext& context) : context_(context), sender_(context.outbox) {}

  void roster_changed();
  void version_changed();
  void ask_at_once() { next_request_ = kLongAgo; }

  void want_to_owe(Instant now, Duration debt);
  void on_proof(Instant now, NodeId from, const wire::Pledges& proof);

  // No proof can be had while a replica's answers tell of vouches, so it asks for none until the leases
  // behind those end.
  void rest_while_vouched(Instant now, const wire::HeartbeatAnswer& answer);

  [[nodiscard]] Instant proved_until() const { return proof_.passed(); }

  // Call it only while the server has no vouch outstanding.
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const { return next_request_; }

 private:
  void search(Instant now);
  void publish();

  ServerContext& context_;
  Sender sender_;
  VersionGate proof_;
  std::vector<NodeId> candidates_;
  std::optional<NodeId> favourite_;  // The source of the proof.
  Peak debt_{2s};                    // Outlasts the gaps in any traffic that is owed a packet.
  Peak round_trip_{kPledgeLength};

  std::size_t window_ = 0;  // The first of the candidates that a search is asking.
  Instant window_opened_ = kLongAgo;
  Instant last_answer_ = kLongAgo;
  Instant last_search_ = kLongAgo;
  Instant next_request_ = kLongAgo;
  Duration answer_delay_{};  // It rises slowly, so that a pause of this server does not count.
};

}  // namespace tidegate::lease
