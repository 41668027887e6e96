#pragma once

#include "daemon/attach/bpf/frame.h"

// What the exits tell the entry, so that it can guess whether a packet will come to one.
namespace tidegate::attach {

// For a packet that has come straight from an attached device to an outgoing hook.
inline void note_entrance(const Passage& passage) {
  const std::uint64_t hash = hash_of(passage.source);
  Published<Entrance>& known = wrapped_at(shared().entrances, hash >> 48U);
  const Entrance before = known.get();
  const auto source = static_cast<std::uint32_t>(hash);
  known.update({source, (before.source == source ? before.devices : 0) | 1U << passage.device % 32U});
}

// Whether the machine will probably drop the packet, which must then use up no cap. It ignores a frame for
// another host, and may refuse a source that comes in at another device than usual.
[[nodiscard]] inline bool is_likely_stray(const Packet& packet, const Frame& frame) {
  if (!frame.tab.is_guarded && !frame.is_only_watched) return false;
  const std::uint64_t hash = hash_of(frame.header.source);
  const Entrance usual = wrapped_at(shared().entrances, hash >> 48U).get();
  const bool is_known = usual.source == static_cast<std::uint32_t>(hash);
  // A mirror may be all that forwards a source which no exit has seen.
  if (packet.pkt_type == kForOtherHost && (traits_of(packet.ifindex) & (kPort | kSharesLink)) == 0)
    return is_known || frame.tab.is_guarded;
  return is_known && frame.tab.is_guarded && (usual.devices >> packet.ifindex % 32U & 1U) == 0;
}

}  // namespace tidegate::attach
