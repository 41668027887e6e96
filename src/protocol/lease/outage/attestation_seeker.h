#pragma once

#include <compare>
#include <cstdint>
#include <vector>

#include "base/region.h"
#include "lease/server/server_context.h"

namespace tidegate::lease {

// A change is saved once every voter or half of the witnesses have it. So only a replica that is sure to be
// a voter for the next change can attest, and one on its way out of the list is not.
[[nodiscard]] std::vector<NodeId> attesters_of(const Region& region);

// Finds out that a server lacks no saved change, when no owner can say so. It takes one replica's
// attestation, which rests on that replica's log and on most of the witnesses. A heartbeat asks for it, and
// the answer carries it.
class AttestationSeeker {
 public:
  explicit AttestationSeeker(ServerContext& context) : context_(context) {}

  void set_region(const Region& region);
  void version_changed();

  void on_answer(Instant now, NodeId from, const wire::HeartbeatAnswer& answer);
  void forget() { as_of_ = none_enforces_as_of_ = unchecked_as_of_ = kLongAgo; }
  void start_over() { held_ = heard_ = {}; }

  // The server has every change that was saved before then.
  [[nodiscard]] Instant as_of() const { return as_of_; }

  // The same for the changes that were acknowledged, by a replica whose disk may be old.
  [[nodiscard]] Instant unchecked_as_of() const { return unchecked_as_of_; }

  // No server in an attester's reach could then do better than this one.
  [[nodiscard]] Instant none_enforces_as_of() const { return none_enforces_as_of_; }

 private:
  // A version, and an entry of the log up to which it has every change.
  struct Mark {
    std::uint64_t version = 0;
    std::uint64_t index = 0;

    auto operator<=>(const Mark&) const = default;
  };

  void on_attestation(Instant asked, const wire::Attestation& attestation);

  ServerContext& context_;
  std::vector<NodeId> attesters_;
  Mark held_;
  Mark heard_;  // The newest, which the server may still lack.
  Instant as_of_ = kLongAgo;
  Instant none_enforces_as_of_ = kLongAgo;
  Instant unchecked_as_of_ = kLongAgo;
};

}  // namespace tidegate::lease
