#pragma once

#include <cstddef>
#include <optional>
#include <span>

#include "packet/header.h"
#include "packet/layer.h"
#include "packet/segment_sizes.h"

namespace tidegate {

// IPv6's minimum, which tunnels are built to carry.
inline constexpr std::size_t kSafeInnerMtu = 1280;
inline constexpr std::size_t kLeastInnerMtu = 576;

// A TCP or UDP packet whose sender left the checksum, and perhaps the cutting into segments, to a network
// card that it never crossed. Linux does so on the same host and over virtual devices. A socket is told
// nothing of it, but such a packet's checksum field holds the sum of its pseudo-header alone. If a finished
// one's happens to, finishing it again changes nothing, but cutting it would: see OffloadMemory.
//
// In a tunnel of the customer's, only the innermost checksum is left, and the tunnel's own is already what it
// must be after that. Linux cuts such packets before they enter a second tunnel.
class UnfinishedPacket {
 public:
  // A datagram's segments take at most this many times its room.
  static constexpr std::size_t kMostGrowth = 3;

  // `header` is what parse_vxlan() made of the datagram. Its pieces should be no longer than
  // `longest_datagram`, and their IP packets than `inner_mtu`.
  [[nodiscard]] static std::optional<UnfinishedPacket> find(std::span<std::byte> datagram,
                                                            const PacketHeader& header,
                                                            std::size_t longest_datagram,
                                                            std::size_t inner_mtu = kSafeInnerMtu);

  // False if the headers do not tell what the checksum covers, nor so whether it was left undone. Such a
  // packet can only go on as it came.
  [[nodiscard]] bool can_be_finished() const { return layer_.destination.has_value(); }

  // How many datagrams it makes. If that is one, call finish(); otherwise write_segment() for each.
  [[nodiscard]] std::size_t segments() const;

  // Nothing unless the packet that is policed is itself TCP.
  [[nodiscard]] std::optional<TcpData> tcp_data() const;

  // Has such a packet cut into pieces with at most this much data, but not to below kLeastInnerMtu.
  void limit_segment_size(std::size_t bytes);

  // Whether its checksum is right as it stands, so that it may have come finished. It reads every byte.
  [[nodiscard]] bool may_be_finished() const;

  // Completes the checksum in place.
  void finish() const;

  // Writes a whole datagram at the start of `room` and returns it. Sets `header.length` to its IP length.
  std::span<std::byte> write_segment(std::size_t index, std::span<std::byte> room,
                                     PacketHeader& header) const;

 private:
  UnfinishedPacket(std::span<std::byte> datagram, const Layer& layer) : datagram_(datagram), layer_(layer) {}

  [[nodiscard]] bool lacks_checksum() const;
  [[nodiscard]] bool completes(const Layer& tunnel) const;
  [[nodiscard]] std::size_t checksum_offset() const;
  [[nodiscard]] std::size_t payload_offset() const;
  [[nodiscard]] bool is_signed() const;
  void plan_segments(std::size_t mtu);
  void set_checksum(std::span<std::byte> datagram) const;

  std::span<std::byte> datagram_;  // Without Ethernet's padding.
  Layer layer_;
  std::size_t segment_payload_ = 0;  // Zero if it stays whole.
};

}  // namespace tidegate
