#pragma once

#include <cstdint>
#include <vector>

#include "absl/hash/hash.h"
#include "base/address.h"
#include "base/time.h"
#include "packet/verdict.h"

namespace tidegate {

// The customers at a packet's two ends, on whose parts of a shared limit it counts.
struct Party {
  GroupId customer = kNoGroup;  // The sender's.
  GroupId target = kNoGroup;
};

struct NeighbourSender {
  Address tunnel;  // The outer source address and port.
  std::uint16_t port = 0;
  std::uint64_t mac = 0;  // What the frame claims.
  Address address;
  Party party;
};

// Limits how much ARP and IPv6 neighbour discovery a sender may pass uncharged. The two are counted apart. A
// sender has four names: its MAC address, its IP address, its tunnel's port and its tunnel's endpoint. A
// packet needs room under each, and one that is refused takes none. So a flood uses only a part of its
// endpoint's room unless it changes all of its names, and none of another endpoint's.
//
// Customers share names: an endpoint sends all ARP from one port, and a gateway answers them all. So a packet
// must leave a part of each name's room: the mean of what its sender's customer has lately used there in all,
// and for this target. Floods then share the rate, and a customer that uses under half as much as they do
// always finds room. So do a gateway's answers to it.
class NeighbourLimiter {
 public:
  // Packets a second, and one customer's burst. An endpoint's are under 1% of 10 Mbps.
  static constexpr int kPerHost = 50;  // Of one MAC address, and of one IP address.
  static constexpr int kPerPort = 100;
  static constexpr int kPerTunnel = 200;

  // Which names share a bucket depends on `key`. By default it differs in each process, so no sender can aim.
  explicit NeighbourLimiter(std::uint64_t key = absl::HashOf(0));

  [[nodiscard]] bool admit(Instant now, const NeighbourSender& sender);

 private:
  // A count of packets that fades.
  struct Use {
    Instant at = kLongAgo;
    double packets = 0;

    [[nodiscard]] double left_at(Instant now) const;
  };

  std::uint64_t key_;

  // When each bucket is full again. Names that hash alike share one.
  std::vector<Instant> full_at_;

  // By name and customer, and by those and the target. Each is counted in two places, of which the lower is
  // believed.
  std::vector<Use> uses_;
};

}  // namespace tidegate
