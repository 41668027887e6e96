#pragma once

#include "daemon/attach/bpf/frame.h"

// What the exits tell the entry, so that it can guess whether a packet will come to one.
namespace tidegate::attach {

[[nodiscard]] inline std::uint64_t hash_of(const Address& source) {
  return scramble(scramble(source.high) ^ source.low);
}

// For a packet that has come straight from that attached device to an outgoing hook.
inline void note_arrival(const Address& source, FlowHash flow, std::uint32_t device) {
  wrapped_at(shared().flows_unseen, flow).update(0);
  const std::uint64_t hash = hash_of(source);
  wrapped_at(shared().entrances, hash >> 48U).update({static_cast<std::uint32_t>(hash), device});
}

// Whether the machine will probably drop the packet, which must then use up no cap. It ignores a frame for
// another host, and may refuse a source that comes in at another device than usual.
[[nodiscard]] inline bool is_likely_stray(const Packet& packet, const Frame& frame) {
  constexpr unsigned kForOtherHost = 3;  // PACKET_OTHERHOST
  const std::uint32_t traits = traits_of(packet.ifindex);
  if ((traits & kGuarded) == 0) return false;
  if (packet.pkt_type == kForOtherHost && (traits & kPort) == 0) return true;
  const std::uint64_t hash = hash_of(frame.header.source);
  const Entrance usual = wrapped_at(shared().entrances, hash >> 48U).get();
  return usual.source == static_cast<std::uint32_t>(hash) && usual.device != packet.ifindex;
}

// A packet that is taken past the exits would never pay. So a flow may have only so many on their way there,
// until one of its packets is seen at an exit: a few for cores that work on it at once, or a batch for a
// queue.
[[nodiscard]] inline bool may_wait_at_exit(const Frame& frame, bool has_queue_ahead) {
  const std::uint8_t most = has_queue_ahead ? UINT8_MAX : 4;
  Published<std::uint8_t>& unseen = wrapped_at(shared().flows_unseen, frame.flow(Direction::kEgress));
  if (unseen.get() >= most) return false;
  unseen.add(1);
  return true;
}

}  // namespace tidegate::attach
