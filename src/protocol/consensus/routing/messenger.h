#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/node_id.h"
#include "consensus/disk.h"
#include "wire/outbox.h"

namespace tidegate::consensus {

using Message = wire::ConsensusMessage;

// The index of a replica or of a server, as messages and log entries carry it.
using NodeIndex = std::uint32_t;

[[nodiscard]] inline Position position_of(const wire::LogPosition& position) {
  return {position.term(), position.index()};
}

inline void set_position(wire::LogPosition* out, Position position) {
  out->set_term(position.term);
  out->set_index(position.index);
}

inline void add_entry(wire::RaftAppend& append, const Entry& entry) {
  wire::RaftAppend::Entry* added = append.add_entries();
  added->set_term(entry.term);
  added->set_kind(static_cast<std::uint32_t>(entry.kind));
  added->set_data(*entry.data);
}

template <typename Range>
[[nodiscard]] bool contains(const Range& range, NodeIndex node) {
  return std::find(range.begin(), range.end(), node) != range.end();
}

// Sends consensus messages. Those from a node to itself wait in a queue, so that a replica reaches the leader
// in the same way whether or not it is the leader.
class Messenger {
 public:
  Messenger(NodeId self, Outbox& outbox) : self_(self), outbox_(outbox) {}

  [[nodiscard]] NodeIndex self() const { return self_.index; }

  void to_replica(NodeIndex replica, Message message) { send(Role::kAllocator, replica, std::move(message)); }
  void to_server(NodeIndex server, Message message) { send(Role::kServer, server, std::move(message)); }

  [[nodiscard]] bool has_own_messages() const { return !own_.empty(); }
  [[nodiscard]] std::vector<Message> take_own_messages() { return std::exchange(own_, {}); }

 private:
  void send(Role role, NodeIndex index, Message message) {
    if (index >= kMaxNodeIndex) return;
    const NodeId to{role, static_cast<std::uint16_t>(index)};
    if (to == self_) {
      own_.push_back(std::move(message));
      return;
    }
    wire::Envelope envelope;
    *envelope.mutable_consensus() = std::move(message);
    outbox_.send(to, envelope);
  }

  NodeId self_;
  Outbox& outbox_;
  std::vector<Message> own_;
};

}  // namespace tidegate::consensus
