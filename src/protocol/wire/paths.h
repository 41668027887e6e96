#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <vector>

#include "base/node_id.h"
#include "base/time.h"
#include "wire/envelope.pb.h"

namespace tidegate {

// A node's control addresses are on networks 0 and 1. Operators know them as the first and the second.
inline constexpr std::size_t kNetworks = 2;

// Chooses the network for each peer that shares two with this node. It bears on no cap, as any message may be
// lost or come twice. See journal/two-networks.md.
//
// Messages take one network. A *race* is a check sent on both at once, each of which is answered the way it
// came. A network that is far behind in a race is left, and the peer is told to leave it too. So a failure in
// one direction is treated as one in both. Races are rare, but one starts as soon as an answer is overdue.
// That costs a peer that is only slow two small datagrams, where copies of everything would double its work.
class Paths {
 public:
  using Send = std::function<void(NodeId to, const wire::PathCheck& check)>;  // On the network that it names.

  struct Choice {
    std::uint8_t datagrams = 0;
    std::uint8_t streams = 0;  // Moving a connection loses what it holds, so that takes more proof.
    bool is_blind = true;      // The peer has answered on neither.

    bool operator==(const Choice&) const = default;

    // Whether a message that goes by datagram takes the other network as well.
    [[nodiscard]] bool copies(const wire::Envelope& message) const {
      return message.lease().has_reminder() || (is_blind && !message.has_slice());
    }
  };

  explicit Paths(Send send) : send_(std::move(send)) {}

  [[nodiscard]] Choice choice(NodeId peer) const;
  [[nodiscard]] std::map<NodeId, Choice> choices() const;
  [[nodiscard]] std::uint64_t changes() const { return changes_; }  // Rises whenever those have changed.

  // For each message to a peer that has two addresses, and each from any peer.
  void note_sent(Instant now, NodeId to, const wire::Envelope& message);
  void note_received(Instant now, NodeId from, const wire::Envelope& message);
  void note_arrival(Instant now, NodeId from, std::size_t network);

  // A message that is_repeat() has been sent to it. note_sent() sees to that itself.
  void suspect(Instant now, NodeId peer);
  [[nodiscard]] static bool is_repeat(const wire::Envelope& message);

  // Whether the sender is to pad this check to the longest datagram, so that a wrong MTU fails it.
  [[nodiscard]] static bool is_long(const wire::PathCheck& check);

  void on_check(Instant now, NodeId from, const wire::PathCheck& check);
  void forget(NodeId peer);  // It has only one address.

  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const { return next_deadline_; }

  // The peers that it has reached for a second or so on the other network only.
  [[nodiscard]] std::vector<NodeId> failing(Instant now, std::size_t network) const;

 private:
  struct Race {
    std::uint32_t number = 0;
    Instant began = kLongAgo;
    Instant ends_at = kNever;     // kNever if it is over.
    Instant decided_at = kNever;  // One has answered, and wins unless the other does by then.
    std::array<bool, kNetworks> answered{};
    bool is_alarm = false;  // An answer is overdue, so a smaller lead wins.
  };

  struct Peer {
    Choice choice;
    Race race;
    std::array<std::uint32_t, kNetworks> misses{};  // Races in a row in which only the other answered.
    unsigned silences = 0;                          // Races in a row in which neither did.
    Instant checked_at = kLongAgo;                  // By either end.
    Instant next_race = kLongAgo;                   // With the first message from then on.
    Instant returns_at = kLongAgo;                  // To the first network.
    Instant asked_at = kNever;                      // The oldest question since the last answer.
    Duration patience;
  };

  Peer& peer_for(NodeId id);
  void begin_race(Instant now, NodeId id, Peer& peer);
  void take_answer(Instant now, NodeId id, Peer& peer, std::size_t network);
  void end_race(Instant now, NodeId id, Peer& peer);
  void choose(Peer& peer, Choice choice);
  void tell(NodeId id, const Peer& peer, std::size_t network, std::uint32_t number) const;
  void wake_for(const Peer& peer);

  Send send_;
  std::map<NodeId, Peer> peers_;
  Instant next_deadline_ = kNever;  // No peer's is earlier.
  std::uint64_t changes_ = 0;
};

}  // namespace tidegate
