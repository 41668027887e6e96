#pragma once

#include <absl/container/node_hash_map.h>
#include <absl/functional/function_ref.h>

#include <bit>
#include <bitset>
#include <optional>
#include <vector>

#include "datapath/flow_order.h"
#include "datapath/gate.h"
#include "packet/header.h"

namespace tidegate {

inline constexpr Ticket kNoTicket = kMaxHeldPackets;

// A packet that its caps have taken in.
struct Packet {
  Instant arrived;
  Duration unread{};  // For how long before that it may have lain in a socket, or in a worker's queue.
  std::uint32_t length = 0;
  Precedence precedence;
  TcpFlow tcp_flow = kNotTcp;
  bool marked = false;
  bool after_stall = false;  // See Ask.
  bool goes_first = false;
  bool in_burst = false;       // So much came before it that not even the whole cap would have helped soon.
  bool in_train = true;        // At each of its pools, it came with the last packet that needed a token.
  PathMask unplaced = 0;       // The caps that a token must pay. It has a place at the slices of the others.
  PathMask postponed = 0;      // Where it has a place at these, it is charged only when it leaves.
  std::uint8_t strictest = 0;  // The place of the full cap that gave it the least chance.
  std::array<MemberKey, 2> keys{};         // By Direction.
  std::array<float, kMostCaps> weights{};  // How far it counts as demand at each cap.
  std::array<Shaper::Place, kMostCaps> places{};

  [[nodiscard]] MemberKey key_at(const Gate& gate) const {
    return keys[static_cast<std::size_t>(direction_of(gate.cap))];
  }
};

// The packet is dropped without an ask for these places, so a later one must tell their pools of it.
inline void count_unasked(const Path& path, const Packet& packet, PathMask places) {
  for (std::size_t i = 0; i < path.size; ++i) {
    if (!has(places, i) || path[i].slice_is_all) continue;
    path[i].unasked_demand += packet.weights[i] * packet.length;
  }
}

// Names the packets between two slots, which wait in one line. A shadow cap has a queue of its own, of shadow
// packets: they stand for packets that have been forwarded already.
struct QueueKey {
  GroupId source = kNoGroup;
  GroupId destination = kNoGroup;
  bool is_shadow = false;
  bool goes_first = false;  // Such packets have a line of their own too, here and at the pool.

  auto operator<=>(const QueueKey&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const QueueKey& key) {
    return Hash::combine(std::move(hash), key.source, key.destination, key.is_shadow, key.goes_first);
  }
};

struct Queue {
  QueueKey key;
  Path path;
  GroupId asker = kNoGroup;  // The group whose turns its asks take.
  Ticket first = kNoTicket;
  Ticket last = kNoTicket;
  Ticket last_sparse = kNoTicket;  // Of the packets at the front that have passed others.
  std::uint32_t strangers = 0;     // Packets whose flow is not known, so that none may pass.
  std::array<Ticket, kMostCaps> next_to_ask{kNoTicket, kNoTicket, kNoTicket, kNoTicket};
  std::uint32_t unplaced = 0;  // Packets.
  Ticket paid = kNoTicket;     // Has had its tokens since `paid_at`, and waits only for those before it.
  Instant paid_at;
  Ticket last_paid = kNoTicket;  // The hindmost such packet, which takes over when that one leaves.
  Instant last_paid_at;
  std::bitset<kMaxShards> asks_due;  // The shards at which it is waiting for its turn to ask.
  Instant wake_at = kNever;

  // No packet before this one still needs an ask of the shard, which must be on the path.
  [[nodiscard]] Ticket& next_to_ask_of(ShardId shard) {
    return next_to_ask[std::countr_zero(path.places_in(shard))];
  }
};

struct HeldPacket : Packet {
  Queue* queue = nullptr;  // Null once it has left.
  Ticket previous = kNoTicket;
  Ticket next = kNoTicket;
  std::array<AskId, kMostCaps> asks{};  // By place; 0 for none. Places in one shard have the same ask.
  FlowOrder::Name flow = 0;             // 0 for a stranger.
  Instant due_since;  // Its asks could be made from then on: its arrival, or the last renewal of a token.

  [[nodiscard]] bool has_asked() const { return asks != decltype(asks){}; }
  void set_ask(PathMask places, AskId id) {
    for (std::size_t i = 0; i < kMostCaps; ++i) {
      if (has(places, i)) asks[i] = id;
    }
  }
};

// The packets that a server holds, in bounded memory.
class Queues {
 public:
  [[nodiscard]] Queue* find(QueueKey key);
  [[nodiscard]] Queue& open(QueueKey key, const Path& path);
  void close_if_empty(const Queue& queue);
  void for_each(absl::FunctionRef<void(Queue&)> visit);

  [[nodiscard]] HeldPacket& operator[](Ticket ticket) { return packets_[ticket]; }
  [[nodiscard]] bool holds(Ticket ticket) const {
    return ticket < packets_.size() && packets_[ticket].queue != nullptr;
  }

  [[nodiscard]] bool has_ticket() const { return !free_.empty() || packets_.size() < kMaxHeldPackets; }

  // A packet joins at the end, unless it is sparse and would wait behind TCP. It never passes its own flow.
  Ticket push(Queue& queue, const Packet& packet);

  // Its ticket is not given out again before recycle().
  void remove(Ticket ticket);
  void recycle();

  // The packet has left, or has lost a token.
  void forget_payment(Queue& queue, const HeldPacket& packet);

  // Whether so much is held that room should be made.
  [[nodiscard]] bool is_crowded() const;

  // The newest quarter of the packets of the caps that have the most bytes here, newest first in each queue.
  [[nodiscard]] std::vector<Ticket> surplus();

 private:
  [[nodiscard]] Ticket find_predecessor(Queue& queue, Ticket ticket);

  FlowOrder flows_;
  absl::node_hash_map<QueueKey, Queue> queues_;
  std::vector<HeldPacket> packets_;  // By ticket.
  std::vector<Ticket> free_;
  std::vector<Ticket> removed_;
  std::size_t bytes_ = 0;
};

}  // namespace tidegate
