#pragma once

#include <cstdint>
#include <optional>

#include "lease/sender.h"
#include "lease/stamper.h"
#include "node/attester.h"

namespace tidegate {

// Finds a version that has every change acknowledged before this replica's start. That is all that leases
// need of a restarted replica. Catching up gives as much, but takes a leader, and so an election and several
// synced writes if this replica completes the majority. An attestation takes neither, nor does the word
// that its last process left on an orderly stop.
class RestartBound {
 public:
  // `seed` must differ at each start.
  RestartBound(Instant now, NodeId self, std::uint64_t seed, const consensus::Replica& replica,
               const ConfigMachine& config, Attester& attester, Outbox& outbox);

  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const { return version_ || replica_.is_current() ? kNever : ask_at_; }

  void on_attestation(Instant now, NodeId from, const wire::Attestation& attestation);

  // It may be above the version that this replica has applied, but has the same roster and replicas.
  [[nodiscard]] std::optional<std::uint64_t> version() const { return version_; }

 private:
  void judge(Instant asked, const wire::Attestation& attestation);

  NodeId self_;
  const consensus::Replica& replica_;
  const ConfigMachine& config_;
  Attester& attester_;
  lease::Stamper stamper_;
  lease::Sender sender_;
  Instant started_at_;
  Instant ask_at_;
  std::optional<std::uint64_t> version_;
};

}  // namespace tidegate
