#include "packet/offload_memory.h"

#include "packet/vxlan.h"

namespace tidegate {

std::optional<UnfinishedPacket> OffloadMemory::find(std::span<std::byte> datagram, const PacketHeader& header,
                                                    std::size_t longest_datagram, std::size_t inner_mtu) {
  std::optional<UnfinishedPacket> packet =
      UnfinishedPacket::find(datagram, header, longest_datagram, inner_mtu);
  if (!packet && header.length <= inner_mtu) return packet;
  const std::size_t flow = inner_flow_hash(datagram);
  auto offloaded = offloaded_[flow % offloaded_.size()];
  if (packet && !offloaded && packet->segments() > 1 && datagram.size() <= longest_datagram &&
      packet->may_be_finished()) {
    packet.reset();
  }
  offloaded = packet.has_value();
  if (!packet) return packet;
  if (const std::optional<TcpData> data = packet->tcp_data()) {
    if (const auto size = segment_sizes_.observe(flow, *data)) packet->limit_segment_size(*size);
  }
  return packet;
}

}  // namespace tidegate
