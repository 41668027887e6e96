#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "packet/header.h"

namespace tidegate {

// A TCP or UDP packet whose sender left the checksum, and perhaps the cutting into segments, to a network
// card that it never crossed. Linux does so on the same host and over virtual devices. A socket is told
// nothing of it, but such a packet's checksum field holds the sum of its pseudo-header alone. If a finished
// one's happens to, finishing it again does no harm.
class UnfinishedPacket {
 public:
  // A datagram's segments take at most this many times its room.
  static constexpr std::size_t kMostGrowth = 3;

  // `header` is what parse_vxlan() made of the datagram. Its pieces should be no longer than
  // `longest_datagram`.
  [[nodiscard]] static std::optional<UnfinishedPacket> find(std::span<std::byte> datagram,
                                                            const PacketHeader& header,
                                                            std::size_t longest_datagram);

  // How many datagrams it makes. If that is one, call finish(); otherwise write_segment() for each.
  [[nodiscard]] std::size_t segments() const;

  // Completes the checksum in place.
  void finish() const;

  // Writes a whole datagram at the start of `room` and returns it. Sets `header.length` to its IP length.
  std::span<std::byte> write_segment(std::size_t index, std::span<std::byte> room,
                                     PacketHeader& header) const;

 private:
  [[nodiscard]] bool find_transport();
  [[nodiscard]] std::size_t checksum_offset() const;
  [[nodiscard]] unsigned pseudo_header_sum(std::size_t end) const;
  void plan_segments(std::size_t longest_datagram);
  void set_checksum(std::span<std::byte> datagram) const;

  std::span<std::byte> datagram_;  // Without Ethernet's padding.
  Family family_ = Family::kIpv4;
  unsigned protocol_ = 0;

  // Offsets in the datagram.
  std::size_t ip_ = 0;
  std::size_t transport_ = 0;
  std::size_t payload_ = 0;

  std::size_t segment_payload_ = 0;  // Zero if it stays whole.
};

}  // namespace tidegate
