#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/node_id.h"
#include "scenario/fault.h"
#include "sim/slots.h"
#include "sim/world.h"

namespace tidegate::sim {

// Who a process is. They differ for a replacement, which takes the seat of another node under a new name and
// address, and for a second process that claims a name in use.
struct Identity {
  NodeId name;          // What it calls itself.
  NodeId seat;          // What faults and the auditor call it.
  std::string address;  // Where messages reach it.
};

class Station {
 public:
  virtual ~Station() = default;
  [[nodiscard]] virtual const Identity& identity() const = 0;
  virtual void deliver(NodeId from, const std::string& bytes) = 0;
  virtual void note_sender(const Identity& /*sender*/, std::size_t /*network*/) {}  // Of the next message.
};

// The control network. It delays, loses, reorders and repeats messages.
class Network final : private Sleeper {
 public:
  Network(World& world, std::size_t servers, std::size_t allocators);

  // The station must outlive the network's last delivery.
  void attach(Station& station);
  [[nodiscard]] Station* find(const std::string& address) const;

  void send(const Station& from, Station& to, const std::string& bytes, std::size_t network = 0);

  // Of one network of two. All other faults strike both.
  struct Blackout {
    TrueTime mute_until = -kForever;
    TrueTime deaf_until = -kForever;
  };
  [[nodiscard]] Blackout& blackout(NodeId seat, std::size_t network) {
    return blackouts_[position(seat)].at(network);
  }

  // Takes partition, mute, degrade and heal. Faults stack until a heal.
  void apply(const scenario::ResolvedFault& fault);

  // Whether messages pass both ways, as quickly and surely as the promises of speed assume.
  [[nodiscard]] bool is_prompt(NodeId one_seat, NodeId other_seat) const;

 private:
  struct Message {
    const Station* from = nullptr;
    Station* to = nullptr;
    std::string bytes;
    std::size_t network = 0;
  };

  // When an allocator's network will have carried all that waits.
  struct Queues {
    TrueTime in = -kForever;
    TrueTime out = -kForever;
  };

  [[nodiscard]] std::size_t position(NodeId seat) const {
    return seat.role == Role::kServer ? seat.index : servers_ + seat.index;
  }
  [[nodiscard]] bool is_cut(NodeId from_seat, NodeId to_seat) const {
    return cuts_[position(from_seat) * degradations_.size() + position(to_seat)] != 0;
  }
  [[nodiscard]] const scenario::Degradation& degradation(NodeId seat) const {
    return degradations_[position(seat)];
  }
  void cut(const std::vector<NodeId>& from, const std::vector<NodeId>& to);
  [[nodiscard]] bool enqueue(TrueTime& empty_at, Duration& delay) const;
  void carry(const Station& from, Station& to, const std::string& bytes, Duration delay, std::size_t network);
  void wake(std::uint32_t tag) override;

  World& world_;
  std::size_t servers_;
  std::vector<scenario::Degradation> degradations_;  // By position.
  std::vector<std::uint8_t> cuts_;                   // By the sender's position, then the receiver's.
  std::vector<std::array<Blackout, 2>> blackouts_;   // By position.
  std::vector<Queues> queues_;                       // By allocator.
  absl::flat_hash_map<std::string, Station*> stations_;
  Slots<Message> in_flight_;
};

}  // namespace tidegate::sim
