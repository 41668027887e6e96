#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <random>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "absl/status/statusor.h"
#include "base/level.h"
#include "net/control_sockets.h"
#include "net/datagram_batch.h"
#include "net/datagram_sender.h"
#include "net/delta_packer.h"
#include "net/event_loop.h"
#include "net/faults.h"
#include "net/frame_queue.h"
#include "net/notary.h"
#include "net/parcels.h"
#include "net/port_probe.h"
#include "net/routes.h"
#include "net/socket.h"
#include "net/stream_listener.h"
#include "net/stream_sender.h"
#include "net/wrong_keys.h"
#include "wire/outbox.h"
#include "wire/paths.h"

namespace tidegate {

struct TransportOptions {
  NodeId self;
  Endpoint listen;  // For UDP and TCP alike.
  Keyring keys;
  PortUse port_use = PortUse::kExclusive;
  const Faults* faults = nullptr;  // Only in a loopback cluster.
  std::optional<Endpoint> second;  // To listen at as well, on another network.
};

struct TransportCounters {
  std::uint64_t messages_sent = 0;
  std::uint64_t bytes_sent = 0;  // With IP and UDP or TCP headers, and an acknowledgement for each TCP frame.
  std::uint64_t messages_received = 0;
  std::uint64_t messages_refused = 0;  // Malformed, unauthenticated, revoked or of another version.
  std::uint64_t messages_shed =
      0;  // Lost here, on the way in or out, to a full or stale queue or a missing route.

  void operator+=(const TransportCounters& other) {
    messages_sent += other.messages_sent;
    bytes_sent += other.bytes_sent;
    messages_received += other.messages_received;
    messages_refused += other.messages_refused;
    messages_shed += other.messages_shed;
  }
};

// Carries one node's control messages. Short lease, slice and election messages are datagrams, because a late
// one is worth less than the next; everything else goes over TCP. Where that fails, the feed goes by datagram
// as well, since a server that hears of a change forwards nothing for long without it.
//
// Only slice messages can keep coming faster than a node handles them. So all others are delivered, and their
// answers sent, as soon as they are read. Slice messages wait for deliver_waiting(), and are dropped once
// stale.
//
// Some datagrams must neither wait behind the rest nor be lost when those fill the socket: on a server the
// reminders, and on an allocator what other replicas say. They have a priority socket on the same port, which
// is read before each batch of the others.
//
// An allocator's slice threads each have a *branch* of its transport, the *trunk*. A branch has a socket of
// its own on the same port, and the first gets all slice messages. A branch has no connections, and
// takes addresses and the stamp from the trunk. They share their sessions.
//
// A node with a second address has all these sockets twice. Its Paths choose between them.
class Transport final : public Outbox {
 public:
  using Receiver = std::function<void(Instant now, NodeId from, const wire::Envelope& message)>;
  using Stamper = std::function<void(wire::Envelope& stamp)>;

  using Sockets = std::array<ControlSockets, kNetworks>;

  // It binds each port for which it is not given the sockets of the node's last process.
  [[nodiscard]] static absl::StatusOr<std::unique_ptr<Transport>> open(EventLoop& loop,
                                                                       TransportOptions options,
                                                                       Receiver receiver, Sockets given = {});
  Transport(EventLoop& loop, TransportOptions options, Receiver receiver, Sockets sockets,
            Transport* trunk = nullptr);
  ~Transport() override;

  // For the thread of `loop`, which must not run yet. Branches are numbered from 0, and must end before their
  // trunk.
  [[nodiscard]] absl::StatusOr<std::unique_ptr<Transport>> open_branch(EventLoop& loop, Receiver receiver);

  // The roster's address for a node, the file's, and the last process's. See net/routes.h.
  void set_address(NodeId node, const Endpoint& address) { routes_.list(node, address); }
  void suggest_address(NodeId node, const Endpoint& address) { routes_.state(node, address); }
  void recall_address(NodeId node, const Endpoint& address) { routes_.recall(node, address); }
  void pair_addresses(NodeId node, const Endpoint& first, const Endpoint& second) {
    routes_.pair(node, first, second);
  }

  // The nodes that have been found at a suggested address instead, since the last call.
  [[nodiscard]] std::vector<std::pair<NodeId, Endpoint>> take_moves() { return std::exchange(moves_, {}); }

  // Asks at each address that is in doubt whether its node is there, and asks the allocators about nodes that
  // speak from an unknown one. Call it twice a second.
  void check_addresses(const std::vector<NodeId>& allocators = {});

  // Call it twice a second.
  void probe_idle_ports(Instant now);

  void set_keys(Keyring keys);
  [[nodiscard]] const Keyring& keys() const { return options_.keys; }
  [[nodiscard]] Sessions& sessions() const { return *sessions_; }

  // It is asked for what to add to each message.
  void set_stamper(Stamper stamper) { stamper_ = std::move(stamper); }
  [[nodiscard]] wire::Envelope stamp() const;

  void send(NodeId to, const wire::Envelope& message) override;

  // Hands what send() has queued to the kernel. Call it before the loop sleeps.
  void flush();
  void flush_datagrams();

  // Delivers messages that have been kept waiting, for `longest` at most. After each turn of that, it sends
  // what is queued and reads the socket again. Call it after each round of the loop.
  void deliver_waiting(Duration longest = kTurnLength);
  [[nodiscard]] Instant next_deadline() const {
    return std::min({slices_.first_time(), delayed_.first_time(), unopened_.first_time(),
                     slow_reminders_.first_time(), parcels_.next_deadline(), paths_.next_deadline()});
  }

  // On a server, any thread can see at little cost whether a reminder has come that is not yet delivered. The
  // loop reads that socket too.
  [[nodiscard]] bool has_reminders() const { return has_priority_input(); }
  void read_reminders() { read_priority(); }
  [[nodiscard]] std::vector<int> reminder_sockets() const;

  // A trunk's, in the order of the Sockets.
  [[nodiscard]] std::vector<int> descriptors() const;

  [[nodiscard]] const TransportCounters& counters() const { return counters_; }
  [[nodiscard]] Instant frame_arriving_at() const {
    const auto of = [](const auto& listener) { return listener ? listener->frame_arriving_at() : kLongAgo; };
    return std::max({parcels_.arriving_at(), of(stream_listeners_[0]), of(stream_listeners_[1])});
  }
  [[nodiscard]] std::vector<std::string> problems(Instant now) const;
  [[nodiscard]] std::vector<NodeId> failing_paths(Instant now, std::size_t network) const;
  [[nodiscard]] Endpoint address(std::size_t network = 0) const {
    return Endpoint::of_socket(sockets_.at(network).datagrams.get());
  }

 private:
  // What a trunk tells its branches.
  struct Briefing {
    Routes routes;
    wire::Envelope stamp;
    std::map<NodeId, Paths::Choice> choices;
  };

  // When a server has been asked for its usage, since it last sent any.
  struct Questions {
    Instant first;
    Instant last_but_one = kLongAgo;
    Instant last = kLongAgo;
  };

  enum class Way : std::uint8_t { kDatagram, kStream };

  // How a frame came. One that another carried has no network or source.
  struct Origin {
    Way way;
    std::optional<std::size_t> network;
    const Endpoint* source;
  };

  void brief_branches();
  void follow_trunk();
  void hear(Instant now, NodeId node, const Endpoint& source, bool may_be_old);
  void on_address_check(NodeId from, const wire::AddressCheck& check);
  void on_parcel(NodeId from, const wire::Parcel& parcel);
  void on_path_check(NodeId from, const wire::PathCheck& check);
  void send_path_check(NodeId to, const wire::PathCheck& check);
  void transmit(NodeId to, const wire::Envelope& message);
  [[nodiscard]] std::optional<Routes::Route> route_to(Instant now, NodeId node) const;
  [[nodiscard]] Paths::Choice choose_path(Instant now, NodeId to, const Routes::Route& route,
                                          const wire::Envelope& message);
  void send_datagram(std::size_t network, NodeId to, const Routes::Route& route, std::string frame);
  void bypass_stream(NodeId to, const wire::FeedMessage& message, const std::string& payload);
  [[nodiscard]] bool has_priority_input() const;
  void read_priority();
  void read_datagrams(std::size_t network, Fd ControlSockets::* socket);
  std::optional<NodeId> take_datagram(std::string_view bytes, Instant now, const Origin& origin = {});
  [[nodiscard]] bool crosses_at_once(std::string_view datagram, Instant now, std::size_t network);
  bool take(const Opened& opened, Instant now, const Origin& origin);
  void answer(const Opened& opened, const Origin& origin);
  void take_frame(const Frame& frame, Instant now, const Origin& origin);
  void arrive(const Frame& frame, Instant now);
  void deliver_for_a_turn();
  void deliver(const Frame& frame);
  [[nodiscard]] bool is_cut(NodeId from, NodeId to) const;
  void queue_datagram(const Endpoint& to, std::string frame);

  EventLoop& loop_;
  TransportOptions options_;
  std::shared_ptr<Sessions> sessions_;
  std::string room_;  // For the payload of a datagram.
  Receiver receiver_;
  Stamper stamper_;
  Routes routes_;
  std::vector<std::pair<NodeId, Endpoint>> moves_;
  std::optional<std::uint64_t> nonce_;  // Of the last check of addresses.
  TransportCounters counters_;
  WrongKeys wrong_keys_;

  Sockets sockets_;
  Paths paths_{std::bind_front(&Transport::send_path_check, this)};
  PortProbe idle_ports_;
  std::atomic<bool> reading_priority_ = false;
  Fd other_family_;  // A socket that is bound to an IPv4 address cannot send to IPv6, nor the reverse.
  DatagramBatch incoming_;
  DatagramBatch incoming_priority_;
  DatagramSender sender_{sockets_[0].datagrams};
  DatagramSender second_sender_{sockets_[1].datagrams};
  DatagramSender other_family_sender_{other_family_};
  DeltaPacker packer_;
  Notary notary_{options_.self, options_.keys};
  StreamSender stream_sender_;
  std::array<std::optional<StreamListener>, kNetworks> stream_listeners_;
  Parcels parcels_;
  bool is_in_parcel_ = false;
  std::set<NodeId> bypassing_;  // Those whose last message of the feed was a datagram.
  std::map<NodeId, Questions> unanswered_;

  Transport* trunk_ = nullptr;  // Of a branch.
  bool has_branches_ = false;   // Of a trunk.
  std::mutex briefing_mutex_;   // A trunk holds it to replace its briefing, and a branch to read that.
  std::shared_ptr<const Briefing> briefing_;  // The last that it gave, or took.
  std::uint64_t briefed_routes_ = 0;          // The changes of routes and of paths, added up.

  FrameQueue slices_;          // By when each arrived.
  FrameQueue delayed_;         // By when each is due. Only link faults put any here.
  FrameQueue unopened_;        // Likewise, for the faults of one network.
  FrameQueue slow_reminders_;  // Likewise, but on their way out. Each names its receiver.
  std::mt19937_64 random_;
};

}  // namespace tidegate
