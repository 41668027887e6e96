#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "consensus/routing/messenger.h"

namespace tidegate::consensus {

// Carries consensus messages round a cut between two replicas, through a third that reaches both. Three of
// five may be joined only by the one in the middle. Neither end could then pass its restart gate, and nobody
// could be elected while the middle one's log is behind.
//
// A replica that has been without a leader for a while sends its gate's questions and its requests for votes
// through every peer as well, unless they are answered. So does a follower with its answers, if they bring it
// none of the entries that it lacks. From then on, each end keeps to the detour while the other says that it
// hears nothing directly. Messages always take the direct way too, so a detour only adds late repeats, which
// the network may do anyway.
class Detours final : public Outbox {
 public:
  // Where this replica would send a message for another.
  using AddressOf = std::function<std::string(NodeIndex)>;

  Detours(Instant now, NodeIndex self, AddressOf address_of, Outbox& outbox);

  // Call it before anything is sent or received.
  void advance(Instant now, bool has_leader);

  // Takes every message of another replica. Returns the one inside, if that has come here by a detour.
  [[nodiscard]] std::optional<Message> receive(NodeIndex from, const Message& message);

  void send(NodeId to, const wire::Envelope& envelope) override;

  // For a while, appends and snapshots for a replica that is heard directly also go through `relay`, and it
  // answers that way.
  void relay_appends(NodeIndex replica, NodeIndex relay);
  [[nodiscard]] bool relays_appends(NodeIndex replica) const;
  void keep_relaying_appends();

  [[nodiscard]] bool in_use(NodeIndex replica) const;

 private:
  struct Peer {
    Instant heard_at = kLongAgo;     // Directly.
    Instant answered_at = kLongAgo;  // Likewise, so the direct way worked in both directions.
    NodeIndex relay = 0;
    Instant relay_until = kLongAgo;
    NodeIndex append_relay = 0;
    Instant append_relay_until = kLongAgo;
    std::uint64_t stable = 0;      // By its last append.
    std::uint64_t last_index = 0;  // By the last answer to one.
    Instant stuck_since = kNever;  // Since then, that has stood still below `stable`.
  };

  [[nodiscard]] bool hears(NodeIndex replica) const;
  [[nodiscard]] bool seems_unheard(NodeIndex to, const Message& message);
  void pass_on(NodeIndex from, const wire::Detour& detour);
  void post(NodeIndex to, const wire::Detour& detour);

  NodeIndex self_;
  AddressOf address_of_;
  Outbox& outbox_;
  Instant now_;
  Instant led_at_;
  std::map<NodeIndex, Peer> peers_;
};

}  // namespace tidegate::consensus
