#pragma once

#include "daemon/attach/bpf/frame.h"

// What the exits tell the entry, so that it can guess whether a packet will come to one.
namespace tidegate::attach {

// For a packet of that length that has come straight from an attached device to an outgoing hook. Those of
// its flow that are missing were dropped, if nothing there could take them past the exits, or if there is a
// queue. Otherwise they are forgiven only by a part that fits in a strict cap's margin.
inline void note_arrival(const Passage& passage, std::uint32_t length) {
  Unseen& unseen = wrapped_at(shared().flows_unseen, passage.tab.entry_flow);
  if (is_late(passage.tick)) unseen.late_at.update(tick());
  const std::int32_t seen = (passage.kind == Passage::kWaiting ? length : 0) + length / 256;
  if (unseen.bytes.load() != 0 &&
      (has_trait(passage.device, kGuarded) || is_late(passage.tick) || unseen.bytes.fetch_sub(seen) < seen))
    unseen.bytes.store(0);
  const std::uint64_t hash = hash_of(passage.source);
  Published<Entrance>& known = wrapped_at(shared().entrances, hash >> 48U);
  const Entrance before = known.get();
  const auto source = static_cast<std::uint32_t>(hash);
  known.update({source, (before.source == source ? before.devices : 0) | 1U << passage.device % 32U});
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
  return usual.source == static_cast<std::uint32_t>(hash) &&
         (usual.devices >> packet.ifindex % 32U & 1U) == 0;
}

// A packet that is taken past the exits would never pay. So a flow may have only so many on their way there:
// a few for cores that work on it at once, a driver's batch for a moment, and more for a queue.
[[nodiscard]] inline bool may_wait_at_exit(const Frame& frame, bool has_queue_ahead) {
  constexpr std::int32_t kFew = 4;
  constexpr std::int32_t kBatch = 64;
  constexpr std::int32_t kQueue = 256;
  constexpr Duration kBatchTime = 1ms;
  Unseen& unseen = wrapped_at(shared().flows_unseen, frame.flow(Direction::kEgress));
  const std::int32_t packet = std::max<std::int32_t>(frame.header.length, ETH_DATA_LEN);
  const std::int32_t bytes = unseen.bytes.load();
  const Instant now = Clock::read().now;
  if (bytes < kFew * packet) unseen.few_at.set(now);
  const std::int32_t most = has_queue_ahead                          ? kQueue
                            : now - unseen.few_at.get() < kBatchTime ? kFew + kBatch
                                                                     : kFew;
  return bytes < most * packet;
}

inline void note_unseen(const Frame& frame) {
  wrapped_at(shared().flows_unseen, frame.flow(Direction::kEgress)).bytes += frame.header.length;
}

}  // namespace tidegate::attach
