#pragma once

#include "daemon/attach/bpf/notes.h"

// What the exits tell the entry, so that it can guess whether a packet will come to one.
namespace tidegate::attach {

inline void add_to_entrance(const Address& address, unsigned bit) {
  const std::uint64_t hash = hash_of(address);
  Published<Entrance>& known = wrapped_at(shared().entrances, hash >> 48U);
  const Entrance before = known.get();
  const auto source = static_cast<std::uint32_t>(hash);
  known.update({source, (before.source == source ? before.devices : 0) | 1U << bit});
}

// For a packet that has come straight from an attached device to an outgoing hook.
inline void note_entrance(const Passage& passage) {
  add_to_entrance(passage.source, passage.device % Entrance::kHandedOn);
}

inline void note_handing_on(const Address& source) {
  add_to_entrance(source, Entrance::kHandedOn);
  shared().handed_on_at.update(tick());
}

// Whether the machine will probably drop the packet or leave it to a fellow, so that it must use up no cap.
// The machine ignores a frame for another host, and may refuse a source that comes in at another device than
// usual.
[[nodiscard]] inline bool is_likely_stray(const Packet& packet, const Frame& frame) {
  if (!frame.tab.is_guarded && !frame.is_only_watched) return false;
  const std::uint64_t hash = hash_of(frame.header.source);
  const Entrance usual = wrapped_at(shared().entrances, hash >> 48U).get();
  const bool is_known = usual.source == static_cast<std::uint32_t>(hash);
  // A mirror may be all that forwards a source which no exit has seen.
  if (packet.pkt_type == kForOtherHost && (traits_of(packet.ifindex) & (kPort | kSharesLink)) == 0)
    return is_known || frame.tab.is_guarded;
  if (!is_known) return false;
  if ((usual.devices >> Entrance::kHandedOn) != 0 &&
      static_cast<std::uint32_t>(tick()) - shared().handed_on_at.get() < static_cast<unsigned>(Need::kSoon))
    return true;
  return frame.tab.is_guarded && (usual.devices >> packet.ifindex % Entrance::kHandedOn & 1U) == 0;
}

}  // namespace tidegate::attach
