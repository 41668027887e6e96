#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "base/node_id.h"
#include "base/time.h"
#include "wire/envelope.pb.h"

namespace tidegate {

// Carries a long frame in datagrams, for a path that passes those and no TCP. It stays out of the way of
// heartbeats on a slow link: each peer gets one frame at a time, and a few parts of it for each round trip.
class Parcels {
 public:
  // With all its headers, a part fits the least MTU of IPv6.
  static constexpr std::size_t kPartBytes = 1167;

  using Send = std::function<void(NodeId to, const wire::Envelope& message)>;
  Parcels(std::uint64_t seed, Send send) : send_(std::move(send)), last_id_(seed) {}

  // Does nothing while an earlier frame is on its way to that peer.
  void post(Instant now, NodeId to, const std::string& frame);

  // Returns the frame that this part completes, if any.
  [[nodiscard]] std::optional<std::string> receive(Instant now, NodeId from, const wire::Parcel& parcel);

  void tick(Instant now);
  [[nodiscard]] Instant next_deadline() const { return deadline_; }

  // When a part last came, or kLongAgo if it completed its frame.
  [[nodiscard]] Instant arriving_at() const { return arriving_at_; }

 private:
  struct Outgoing {
    std::uint64_t id = 0;
    std::string frame;
    std::size_t acknowledged = 0;
    Instant advanced_at;
    Instant repeat_at;
  };
  struct Incoming {
    std::uint64_t id = 0;
    std::string bytes;         // Empty once it is whole.
    std::size_t received = 0;  // Which this outlasts, as the last receipt may be lost.
    Instant forget_at;
  };

  void send_parts(Instant now, NodeId to, Outgoing& outgoing, std::size_t count);
  void on_receipt(Instant now, NodeId from, const wire::Parcel& receipt);
  void drop(NodeId to);

  Send send_;
  std::uint64_t last_id_;
  std::map<NodeId, Outgoing> outgoing_;
  std::size_t outgoing_bytes_ = 0;
  std::map<NodeId, Incoming> incoming_;
  Instant deadline_ = kNever;
  Instant arriving_at_ = kLongAgo;
};

}  // namespace tidegate
