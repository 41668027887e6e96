#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <random>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/status/statusor.h"
#include "net/datagram_batch.h"
#include "net/event_loop.h"
#include "net/frame.h"
#include "net/link_faults.h"
#include "net/socket.h"
#include "net/stream_listener.h"
#include "net/stream_sender.h"
#include "wire/outbox.h"

namespace tidegate {

struct TransportOptions {
  NodeId self;
  Endpoint listen;  // For UDP and TCP alike.
  Keyring keys;
  PortUse port_use = PortUse::kExclusive;
  const LinkFaults* faults = nullptr;  // Only in a loopback cluster.
};

struct TransportCounters {
  std::uint64_t messages_sent = 0;
  std::uint64_t bytes_sent = 0;  // With IP and UDP or TCP headers, and an acknowledgement for each TCP frame.
  std::uint64_t messages_received = 0;
  std::uint64_t messages_refused = 0;  // Malformed or unauthenticated.
  std::uint64_t messages_shed = 0;     // Lost here, on the way in or out, to a full queue or a missing route.
};

// Carries one node's control messages. Short lease, slice and election messages are datagrams, because a late
// one is worth less than the next; everything else goes over TCP. When messages arrive faster than they can
// be handled, lease messages overtake the rest.
class Transport final : public Outbox {
 public:
  using Receiver = std::function<void(Instant now, NodeId from, const wire::Envelope& message)>;

  [[nodiscard]] static absl::StatusOr<std::unique_ptr<Transport>> open(EventLoop& loop,
                                                                       TransportOptions options,
                                                                       Receiver receiver);
  Transport(EventLoop& loop, TransportOptions options, Receiver receiver, Fd datagrams, Fd listener);
  ~Transport() override;

  // Messages go to this address only, never back to where one came from.
  void set_address(NodeId node, const Endpoint& address) { addresses_[node] = address; }
  void set_keys(Keyring keys) { options_.keys = std::move(keys); }

  void send(NodeId to, const wire::Envelope& message) override;

  // Hands what send() has queued to the kernel. Call it before the loop sleeps.
  void flush();

  // Delivers messages that have been kept waiting, for one turn at most.
  void deliver_waiting();
  [[nodiscard]] Instant next_deadline() const { return waiting_.empty() ? kNever : waiting_.begin()->first; }

  [[nodiscard]] const TransportCounters& counters() const { return counters_; }
  [[nodiscard]] Endpoint address() const { return Endpoint::of_socket(socket_.get()); }

 private:
  struct Datagram {
    Endpoint to;
    std::string frame;
  };
  struct Waiting {
    NodeId sender;
    std::string payload;
  };

  void read_datagrams();
  std::optional<NodeId> take_frame(std::string_view bytes, Instant turn_end);
  void keep_waiting(const Frame& frame, Instant until);
  void deliver(NodeId sender, std::string_view payload);
  void flush_datagrams();

  EventLoop& loop_;
  TransportOptions options_;
  Receiver receiver_;
  absl::flat_hash_map<NodeId, Endpoint> addresses_;
  TransportCounters counters_;

  Fd socket_;
  DatagramBatch incoming_;
  std::vector<Datagram> outgoing_;
  StreamSender stream_sender_;
  StreamListener stream_listener_;

  std::multimap<Instant, Waiting> waiting_;  // By when each is due.
  std::size_t waiting_bytes_ = 0;
  std::mt19937_64 random_;
};

}  // namespace tidegate
