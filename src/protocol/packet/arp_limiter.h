#pragma once

#include <cstdint>
#include <vector>

#include "base/address.h"
#include "base/time.h"

namespace tidegate {

struct ArpSender {
  Address tunnel;  // The outer source address and port.
  std::uint16_t port = 0;
  std::uint64_t mac = 0;  // What the frame claims.
  Address address;
};

// ARP is charged to no group, so that a full cap cannot cut its own neighbours off. Instead each sender may
// pass too little of it to matter. A packet needs room under every name that its sender goes by, and one that
// is refused takes none. So a flood uses only a part of its tunnel endpoint's room unless it changes all of
// its names, and none of another endpoint's.
class ArpLimiter {
 public:
  // Packets a second, and the burst. An endpoint's are under 1% of 10 Mbps.
  static constexpr int kPerHost = 50;  // Of one MAC address, and of one IP address.
  static constexpr int kPerPort = 100;
  static constexpr int kPerTunnel = 200;

  [[nodiscard]] bool admit(Instant now, const ArpSender& sender);

 private:
  // When each bucket is full again. Names that hash alike share one. Empty until ARP comes.
  std::vector<Instant> full_at_;
};

}  // namespace tidegate
