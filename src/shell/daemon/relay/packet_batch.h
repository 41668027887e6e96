#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <tuple>
#include <vector>

#include "base/time.h"
#include "packet/vxlan.h"

namespace tidegate {

// How a datagram goes on: what its new outer header keeps of the old one, and where to.
struct alignas(4) Onward {
  // Places among a DataSocket's next hops.
  static constexpr std::uint8_t kMainHop = 0;
  static constexpr std::uint8_t kIngressHop = 1;
  static constexpr std::uint8_t kByDestination = 2;  // Not known until the packet is classified.

  std::uint8_t hop = kMainHop;
  std::uint8_t outlet = 0;         // The same for all datagrams from one address and port.
  std::uint8_t traffic_class = 0;  // DSCP and ECN.
};

struct Datagram {
  std::span<std::byte> bytes;
  Onward onward;
  Instant leave_by = kNever;  // Once it has passed: see Worker::leave_by().
};

// For a datagram that has been parsed before.
[[nodiscard]] inline PacketHeader header_of(const Datagram& datagram) {
  PacketHeader header;
  std::ignore = parse_vxlan(datagram.bytes, header);
  return header;
}

inline void mark_congestion(Datagram& datagram) {
  mark_congestion(datagram.bytes);
  datagram.onward.traffic_class = with_congestion(datagram.onward.traffic_class);
}

// In two columns, because the node takes the headers alone.
struct PacketBatch {
  std::vector<Datagram> datagrams;
  std::vector<PacketHeader> headers;

  void add(const Datagram& datagram, const PacketHeader& header) {
    datagrams.push_back(datagram);
    headers.push_back(header);
  }
  void resize(std::size_t size) {
    datagrams.resize(size);
    headers.resize(size);
  }
};

}  // namespace tidegate
