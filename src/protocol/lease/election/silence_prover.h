#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "lease/quorum.h"
#include "lease/terms.h"

namespace tidegate::lease {

// A stretch of the owner's time in which one replica counted no heartbeat of one server.
struct Quiet {
  Instant from = kNever;
  Instant to = kLongAgo;
};

// Proves that leases are over. If a majority of replicas counted no heartbeat during one and the same span of
// length L, then at its end no majority has counted one that was sent within L. The span must be shared: a
// server can keep its lease while each replica in turn goes without it for L.
class SilenceProver {
 public:
  // For short leases, whose lengths vary, a Quiet begins where the last one has run out, and the span is
  // zero.
  explicit SilenceProver(Duration span = kLeaseLength) : span_(span) {}

  // Forgets everything.
  void reset(const Quorum& quorum);

  // Joined to earlier reports, the silence still counts as no longer than `longest`. That binds only if the
  // replica's clock or the owner's has stood still.
  void add(std::size_t seat, std::uint16_t server, Quiet quiet, Duration longest = 24h);

  // The newest proof that the reports make up.
  [[nodiscard]] std::optional<Silence> proof(std::uint16_t server) const;

  // From when a roll call would give a proof, if the silences that were reported since `since` go on.
  [[nodiscard]] Instant due(std::uint16_t server, Instant since) const;

 private:
  [[nodiscard]] const Quiet& quiet(std::size_t seat, std::uint16_t server) const {
    return quiets_[server * quorum_.members().size() + seat];
  }

  Duration span_;
  Quorum quorum_;
  std::vector<Quiet> quiets_;  // The newest for each server and seat.
};

}  // namespace tidegate::lease
