#include "packet/offload_memory.h"

#include "packet/vxlan.h"

namespace tidegate {

std::optional<UnfinishedPacket> OffloadMemory::find(std::span<std::byte> datagram, const PacketHeader& header,
                                                    std::size_t longest_datagram, std::size_t inner_mtu) {
  std::optional<UnfinishedPacket> packet =
      UnfinishedPacket::find(datagram, header, longest_datagram, inner_mtu);
  if (!packet && header.length <= inner_mtu) return packet;
  auto offloaded = offloaded_[inner_flow_hash(datagram) % offloaded_.size()];
  if (packet && !offloaded && packet->segments() > 1 && datagram.size() <= longest_datagram &&
      packet->may_be_finished()) {
    packet.reset();
  }
  offloaded = packet.has_value();
  return packet;
}

}  // namespace tidegate
