#pragma once

#include <bitset>
#include <cstddef>
#include <optional>
#include <span>

#include "packet/unfinished.h"

namespace tidegate {

// One finished packet in 65,536 is byte for byte like an unfinished one. Cutting it would alter it, and not
// cutting the other could make that too long for its path. So its flow's earlier packets decide.
class OffloadMemory {
 public:
  // As UnfinishedPacket::find(), but nothing for such a packet, unless its flow is being offloaded or it
  // could not go on whole. A flow whose pieces do not arrive is cut smaller: see SegmentSizes.
  [[nodiscard]] std::optional<UnfinishedPacket> find(std::span<std::byte> datagram,
                                                     const PacketHeader& header, std::size_t longest_datagram,
                                                     std::size_t inner_mtu);

 private:
  std::bitset<65'536> offloaded_;  // By a hash of the flow.
  SegmentSizes segment_sizes_;
};

}  // namespace tidegate
