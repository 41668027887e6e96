#pragma once

#include <cstdint>
#include <span>

#include "node/worker.h"
#include "packet/neighbour_limiter.h"

namespace tidegate {

// The outer source of a datagram.
struct TunnelSource {
  Address host;
  std::uint16_t port = 0;
};

// Decides which ARP and IPv6 neighbour discovery one worker passes without charging any cap, so that a full
// cap cannot cut its members off from their neighbours. The server and the library both use it.
//
// Each sender has a limit. Neighbour discovery is IP, which a router may carry further, so each cap limits it
// too: all workers of the region together pass at most kUnchargedPart of the cap in any second. Beyond that
// it pays the cap, and goes before other traffic.
class NeighbourGate {
 public:
  // It comes out of the 1% by which a strict cap may be exceeded, as do kLedgerLimit and kCallSlack.
  static constexpr double kUnchargedPart = 0.002;

  explicit NeighbourGate(Worker& worker) : worker_(worker) {}

  // Whether the datagram passes uncharged. If not, drop ARP, and police neighbour discovery like any packet.
  [[nodiscard]] bool admit(Instant now, std::span<const std::byte> datagram, const PacketHeader& header,
                           const TunnelSource& from);

  // The same for an Ethernet frame, which need not have come in a tunnel.
  [[nodiscard]] bool admit_frame(Instant now, std::span<const std::byte> frame, const PacketHeader& header,
                                 const TunnelSource& from = {});

 private:
  [[nodiscard]] bool admit_discovery(Instant now, const PacketHeader& header, const NeighbourSender& sender);

  Worker& worker_;
  NeighbourLimiter senders_;
  CapArray<Instant> full_at_;  // When each cap's bucket of uncharged packets is full again.
};

}  // namespace tidegate
