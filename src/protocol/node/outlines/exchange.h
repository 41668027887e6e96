#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "lease/voter/service.h"
#include "node/outlines/log.h"
#include "session/service.h"

namespace tidegate {

// A replica's part in recording outlines (ledger/outline.h): it keeps a log for each shard that it owns, and
// a copy of every shard's.
//
// Outlines help only when an owner and servers fall silent together, and each costs its cap a round trip. So
// owners keep them only if the region names zones, and from when a majority of replicas has answered
// promptly.
class OutlineExchange {
 public:
  // `seed` must differ at each start.
  OutlineExchange(NodeId self, std::uint64_t seed, const LeaseService& lease, SliceService& slices,
                  Outbox& outbox)
      : self_(self), last_name_(lease::scramble(~seed)), lease_(lease), slices_(slices), outbox_(outbox) {}

  void set_region(const Region& region);
  void receive(Instant now, NodeId from, const wire::LeaseMessage& message);
  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const;

 private:
  struct Office {
    OutlineLog log;
    bool has_begun = false;
    bool has_inherited = false;
  };

  [[nodiscard]] bool follow(const wire::Outlines& message, wire::OutlineReceipt& receipt);
  void tell_owner(Instant now, ShardId shard, Office& office);

  NodeId self_;
  std::uint64_t last_name_;
  const LeaseService& lease_;
  SliceService& slices_;
  Outbox& outbox_;
  lease::Quorum quorum_;
  bool is_wanted_ = false;
  std::vector<OutlineCopy> copies_;             // By shard...
  std::vector<std::optional<Office>> offices_;  // ...and empty until they are first wanted.
};

}  // namespace tidegate
