#pragma once

#include <cstddef>
#include <deque>
#include <map>
#include <memory>

#include "daemon/relay/next_hop.h"
#include "daemon/relay/probe_sources.h"

namespace tidegate {

// Finds the MTU of the path to a next hop, and publishes it in the hop's signs.
//
// Traffic cannot be relied on for that: it leaves from an anycast address, so a router's ICMP error may go to
// any server. Probes leave from the server's own address. They are as long as the longest datagram that the
// server would send, so a router that would drop that answers them. A narrow link is probed for as long as it
// answers, and is forgotten soon after it stops.
class PathProbe {
 public:
  explicit PathProbe(const NextHop& hop) : hop_(hop) {}

  // Call it in every round.
  void drive(Instant now);

 private:
  // Each has a source port of its own, and so keeps to one of the paths that ECMP offers.
  using Socket = std::shared_ptr<const Fd>;

  struct NarrowLink {
    Socket socket;  // Its probes reach the link. Null if only traffic has.
    Instant heard_at = kLongAgo;
    Instant believed_until = kLongAgo;
  };

  void read_answers(Instant now, const Socket& socket);
  void note_link(Instant now, std::size_t mtu, const Socket& socket);
  void read_all_answers(Instant now);
  void send_probes(Instant now);
  void send_probe(const Fd& socket, std::size_t ip_bytes) const;
  void publish(Instant now) const;

  const NextHop& hop_;
  ProbeSources sources_;
  std::map<std::size_t, NarrowLink> links_;  // By MTU.
  std::deque<Socket> scouts_;                // Each has sent one probe to find new links. The newest is last.
  Instant read_at_ = kLongAgo;
  Instant probed_at_ = kLongAgo;
  bool has_traffic_ = false;  // Since the last probe.
};

}  // namespace tidegate
