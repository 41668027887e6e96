#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "police/demand_watch.h"
#include "police/meter.h"
#include "police/regret.h"
#include "police/ring.h"
#include "slices/peers.h"

namespace tidegate {

// A central policer for the packets of one cap that no slice covers. It holds a share like any server, and
// spends it on tokens. Traffic too thin to slice is policed as well as if it all came through one place.
class TokenDesk {
 public:
  // How the last rebalance wants the desk to serve.
  struct Manner {
    Duration patience = kLongestHold;
    float load = 0;  // As in Terms.
  };

  [[nodiscard]] DemandWatch& demand() { return demand_; }
  [[nodiscard]] Share share() const { return meter_.share(); }
  [[nodiscard]] bool has_waiting() const { return waiting_bytes_ > 0; }

  [[nodiscard]] bool busy(Instant now) const { return has_waiting() || now < paced_until_ + 15ms; }

  // The bytes a second that send all waiting packets before they are dropped, and pay for each within the
  // horizon.
  [[nodiscard]] double least_rate() const;

  // The share that would serve all waiting packets now, if it came with its past.
  [[nodiscard]] Share share_wanted(Rate cap) const;

  // Returns the time from which a share given up is free.
  Instant set_share(Instant now, Share share, Instant since, const Peers& peers);

  void add(Instant now, std::uint16_t server, const Ask& ask, const Peers& peers);

  // Traffic that left after its tokens' time is paid for again, at the time that it really left.
  void charge_late(Instant now, std::uint32_t bytes, Rate cap);

  // Answers what can be answered, oldest first, and returns when to come back.
  Instant serve(Instant now, CapId id, Rate cap, const Manner& manner, Peers& peers);

 private:
  struct Waiting {
    Instant asked_at;
    Instant useless_at;       // Tokens sent later would find the packet dropped.
    HoldSerial ends_ask = 0;  // Set in an ask's last packet.
    std::int64_t session = 0;
    std::uint32_t length = 0;
    std::uint16_t server = 0;
    bool paired = false;
  };

  using Answers = absl::InlinedVector<std::pair<std::uint16_t, Tokens>, 4>;

  Instant book(Instant now, Ring<Waiting>& queue, Duration depth, Rate cap, const Manner& manner,
               const Peers& peers, Answers& answers);
  void answer(const Waiting& packet, Tokens tokens, Answers& answers) const;
  [[nodiscard]] Instant next_turn(Instant now, Area cost, Duration life, Duration depth, const Peers& peers);

  Meter meter_;
  Instant paced_until_ =
      kLongAgo;  // Like the meter's debt, but without the time that tokens spend in flight.
  DemandWatch demand_;
  Regret regret_;
  Ring<Waiting> waiting_;
  Ring<Waiting> hurried_;  // Paid for at another cap, whose tokens are running out. They go first.
  std::uint64_t waiting_bytes_ = 0;
  absl::flat_hash_map<std::uint16_t, std::pair<std::int64_t, HoldSerial>>
      refused_;  // By server, with its session.
};

}  // namespace tidegate
