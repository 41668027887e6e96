#pragma once

#include <array>
#include <cstddef>
#include <deque>
#include <map>
#include <memory>
#include <utility>

#include "daemon/relay/next_hop.h"
#include "daemon/relay/probe_sources.h"

namespace tidegate {

// Finds the MTU of the path to a next hop, and publishes it in the hop's signs.
//
// Traffic cannot be relied on for that: it leaves from an anycast address, so a router's ICMP error may go to
// any server. Probes leave from the server's own address. They are as long as the longest datagram that the
// server would send, so a router that would drop that answers them. A narrow link is probed for as long as it
// answers, and is forgotten soon after it stops.
//
// Probes go to a port where nothing listens, so no tunnel sees them, and the next hop answers those that
// arrive. If it does not, or if traffic finds a link that they have not, a firewall may be in their way. They
// then go to the tunnel's own port too.
class PathProbe {
 public:
  explicit PathProbe(const NextHop& hop) : hop_(hop) {}

  // Call it in every round.
  void drive(Instant now);

  // Whether it has found, since the last call, that the path may have dropped datagrams as too long.
  [[nodiscard]] bool take_loss() { return std::exchange(has_lost_, false); }
  static constexpr Duration kLossReach = 10s;  // How long ago those may have been sent.

 private:
  // Each has a source port of its own, and so keeps to one of the paths that ECMP offers.
  struct Flow {
    Fd socket;
    std::uint16_t port = 0;  // Of the next hop.
  };
  using Socket = std::shared_ptr<const Flow>;

  struct NarrowLink {
    Socket socket;  // Its probes reach the link. Null if only traffic has.
    Instant heard_at = kLongAgo;
    Instant believed_until = kLongAgo;
  };

  [[nodiscard]] bool is_busy() const { return has_traffic_ || hop_.signs().path_mtu != NextHop::kNoMtu; }
  void read_answers(Instant now, const Socket& socket);
  void note_link(Instant now, std::size_t mtu, const Socket& socket);
  void read_all_answers(Instant now);
  void send_probes(Instant now);
  void send_scout(const Endpoint& source, std::uint16_t port, std::size_t ip_bytes);
  void send_probe(const Flow& flow, std::size_t ip_bytes) const;
  void publish(Instant now);
  void follow_traffic(Instant now);

  const NextHop& hop_;
  ProbeSources sources_;
  std::map<std::size_t, NarrowLink> links_;  // By MTU.
  std::deque<Socket> scouts_;                // Each has sent one probe to find new links. The newest is last.
  Instant read_at_ = kLongAgo;
  Instant probed_at_ = kLongAgo;
  Instant unanswered_since_ = kNever;  // The first probe since the next hop itself last answered one.
  bool has_traffic_ = false;           // Since the last probe.

  // The longest packet of traffic in the newer and the older half of kLossReach.
  std::array<std::size_t, 2> recent_bytes_{};
  Instant half_ends_ = kLongAgo;
  bool has_lost_ = false;
};

}  // namespace tidegate
