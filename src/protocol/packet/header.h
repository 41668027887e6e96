#pragma once

#include <cstdint>

#include "base/address.h"

namespace tidegate {

// Tells the TCP connections between two addresses apart, by a hash of their ports.
using TcpFlow = std::uint16_t;
inline constexpr TcpFlow kNotTcp = 0;
inline constexpr TcpFlow kUnknownFlow = 1;  // It may belong to any, as a fragment does.
inline constexpr TcpFlow kSomeTcpFlow = 2;  // For a caller that keeps no order.

// At a port between the members and the outside, only the end on the members' side pays.
enum class Payers : std::uint8_t { kBothEnds, kSource, kDestination };

// What policing needs to know of an IP packet.
struct PacketHeader {
  Address source;
  Address destination;
  std::uint32_t length = 0;  // Of the IP packet, its header included.
  bool markable = false;     // Its transport understands ECN.
  TcpFlow tcp_flow = kNotTcp;
  bool goes_first = false;      // See Worker::favour().
  std::uint16_t unread_ms = 0;  // For how long it has lain in its socket, if that is known.
  std::uint8_t halvings = 0;    // Of its flood, that it has come through: see LaneRules::screen().
  Payers payers = Payers::kBothEnds;

  // Whether no router forwards it: a broadcast, or one to a link-local address.
  [[nodiscard]] bool stays_on_link() const {
    if (destination.family == Family::kIpv4)
      return destination.low == 0xffff'ffff || destination.low >> 8U == 0xe0'0000;
    return destination.high >> 54U == 0xfe80U >> 6U || (destination.high >> 48U & 0xff0fU) == 0xff02;
  }
  [[nodiscard]] bool is_tcp() const { return tcp_flow > kUnknownFlow; }
  bool operator==(const PacketHeader&) const = default;
};

}  // namespace tidegate
