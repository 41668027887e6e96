#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>

#include "police/demand_watch.h"
#include "police/meter.h"
#include "police/regret.h"
#include "police/ring.h"
#include "slices/peers.h"
#include "slices/yield.h"

namespace tidegate {

class TokenDesk;

// A packet that a server has asked tokens for.
struct AskedPacket {
  // A packet between two caps takes its turn at the first one's desk, and then at the second's, which pays
  // for it from both. So each cap serves it in order among its own packets, and neither pays unless both do.
  enum class Stage : std::uint8_t { kOnly, kFirst, kSecond };

  Instant asked_at;      // At this desk.
  Instant useless_at;    // Tokens sent later would find the packet dropped.
  HoldSerial place = 0;  // With one cap, it is known only of an ask's last packet.
  std::int64_t session = 0;
  std::uint32_t length = 0;
  CapId other = 0;
  std::uint16_t server = 0;
  Stage stage = Stage::kOnly;
  bool far = false;        // Its server's tokens cost the cap much time, and may well be lost.
  bool contested = false;  // Its first desk is full, and has other uses for its turn.
  bool overflow = false;   // The server has a slice, which counts it as demand already.
};

// The desks of all caps.
class Desks {
 public:
  virtual ~Desks() = default;

  [[nodiscard]] virtual TokenDesk* find_desk(CapId cap) = 0;
  [[nodiscard]] virtual bool hand_over(Instant now, CapId cap, const AskedPacket& packet) = 0;
};

// A central policer for the packets of one cap that no slice covers. It holds a share like any server, and
// spends it on tokens. Traffic too thin to slice is policed as well as if it all came through one place.
class TokenDesk {
 public:
  // How the last rebalance wants the desk to serve.
  struct Manner {
    Rate cap;
    Duration patience = kLongestHold;
    Duration lag{};  // As in Terms, like the next.
    float load = 0;
    double lump = 0;  // The size of its trains, as a part of a second's cap.

    [[nodiscard]] bool lumpy() const { return lump > 0.05; }
  };

  TokenDesk(CapId id, Peers& peers) : id_(id), peers_(peers) {}

  [[nodiscard]] DemandWatch& demand() { return demand_; }
  [[nodiscard]] const Yield& yield() const { return yield_; }
  [[nodiscard]] Share share() const { return meter_.share(); }
  [[nodiscard]] float load() const { return manner_.load; }
  [[nodiscard]] bool has_waiting() const { return !waiting_.empty() || !handed_.empty(); }

  // No server reports packets between two caps as demand.
  void expect_joint_traffic(Instant now) { joint_at_ = now; }
  [[nodiscard]] bool has_joint_traffic(Instant now) const { return now <= joint_at_ + kLongestHold; }

  [[nodiscard]] bool busy(Instant now) const { return has_waiting() || now < paced_until_ + 15ms; }

  // When its share will have served all that waits.
  [[nodiscard]] Instant busy_until() const;

  // For how much of the last window its share went unused.
  [[nodiscard]] Duration idled(Instant now) {
    return share() == 0 ? 0s : Duration{meter_.unspent(now) / share()};
  }

  // The bytes a second that send the waiting packets of servers without slices before they are dropped.
  [[nodiscard]] double least_rate() const;

  // The share that would serve all waiting packets now, if it came with its past.
  [[nodiscard]] Share share_wanted(Rate cap) const;

  // Returns the time from which a share given up is free.
  Instant set_share(Instant now, Share share, Instant since);
  void set_manner(Instant now, const Manner& manner);

  void add(Instant now, std::uint16_t server, const Ask& ask, bool overflow);

  // Drops the server's asks for packets between two caps, and their part of the demand.
  void forget_joint(std::uint16_t server);

  // Returns false if it refuses the packet, as it does an equal part of its own.
  [[nodiscard]] bool take_handed(Instant now, const AskedPacket& packet);

  // Traffic that left after its tokens' time is paid for again, at the time that it really left.
  void charge_late(Instant now, std::uint32_t bytes, Rate cap);

  // Answers what can be answered, oldest first, and returns when to come back.
  Instant serve(Instant now, Desks& desks);

 private:
  class Sitting;

  void enqueue(Instant now, Ring<AskedPacket>& queue, const AskedPacket& packet);
  void count_out(const AskedPacket& packet);
  [[nodiscard]] double seconds_for(std::uint64_t bytes) const;
  [[nodiscard]] Area cost_of(const AskedPacket& packet) const;
  [[nodiscard]] Duration token_life(const AskedPacket& packet) const;
  [[nodiscard]] Duration time_of(const AskedPacket& packet) const;
  [[nodiscard]] Instant paced_turn(Instant now) const;
  void use_turn(Instant turn, const AskedPacket& packet);
  [[nodiscard]] Instant first_payable(Instant now, Instant from, const AskedPacket& packet, Duration life);

  CapId id_;
  Peers& peers_;
  Manner manner_;
  Meter meter_;
  // Like the meter's debt, but without the time that tokens spend in flight.
  Instant paced_until_ = kLongAgo;
  DemandWatch demand_;
  Regret regret_;
  Yield yield_;
  Instant joint_at_ = kLongAgo;
  Instant first_stage_at_ = kLongAgo;  // When packets last came that go on to another desk.
  Instant full_at_ = kLongAgo;
  Ring<AskedPacket> waiting_;
  Ring<AskedPacket> handed_;  // These have waited at their first desk, so they go first.
  float handed_credit_ = 0;
  std::uint64_t waiting_bytes_ = 0;
  std::uint64_t overflow_bytes_ = 0;  // Among them, as are the next two.
  std::uint64_t handed_bytes_ = 0;
  std::uint64_t far_bytes_ = 0;
  absl::flat_hash_map<std::uint16_t, std::pair<std::int64_t, HoldSerial>>
      refused_;  // By server, with its session.
};

}  // namespace tidegate
