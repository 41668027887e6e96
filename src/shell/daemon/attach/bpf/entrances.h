#pragma once

#include "daemon/attach/bpf/policing.h"

// A stranger behind one port may forge the address of a member behind another. The machine's own checks drop
// such packets only after the port, where they would have used up the member's cap. So a source pays at its
// *entrance*. At any other port it crosses unpaid, and that becomes its entrance once a packet has left.
namespace tidegate::attach {

// As a stamp has it. Never 0.
[[nodiscard]] inline std::uint16_t port_number(std::uint32_t device) {
  return device % Stamp::kMostPorts + 1;
}

[[nodiscard]] inline Published<Entrance>& entrance_of(std::uint64_t hash) {
  return wrapped_at(shared().entrances, hash >> 48U);
}

// At a members' port. An entrance that has lately been proved keeps its place before a new source's.
extern "C" [[gnu::noinline]] int is_off_entrance(__sk_buff* packet, FrameWords* words) {
  if (words == nullptr) return 0;
  const PacketHeader& header = reinterpret_cast<Frame&>(*words).header;
  const std::uint64_t hash = hash_of(header.source);
  const Entrance known = entrance_of(hash).get();
  const Entrance present{static_cast<std::uint16_t>(hash), port_number(packet->ifindex)};
  if (known.source != present.source) {
    if (known.proved_at == 0 || static_cast<std::uint16_t>(tick() + 1 - known.proved_at) > kTicksOfSeconds)
      entrance_of(hash).set(present);
    return 0;
  }
  if (known.port == present.port || known.other_port == present.port || has_daemon_gone() ||
      is_own(header.destination))
    return 0;
  // A blocked member has nothing to lose, and its packets need not be routed first.
  if (const GroupId slot = slot_of(header.source);
      is_member(slot) && is_cap_blocked(cap_id(slot, Direction::kEgress)) != 0)
    return 0;
  // What is for a guest would meet no outgoing hook.
  return has_trait(packet->ifindex, kBridged) ? !has_seen_guests(*packet) : has_no_guests(*packet);
}

// For an unpaid packet that has come to an outgoing hook.
inline void prove_entrance(const Address& source, Stamp stamp) {
  if (!stamp.is(Stamp::kUnpaid) || stamp.port() == 0) return;
  const std::uint64_t hash = hash_of(source);
  const Entrance known = entrance_of(hash).get();
  Entrance proved{static_cast<std::uint16_t>(hash), stamp.port(), 0, static_cast<std::uint16_t>(tick() | 1U)};
  if (known.source == proved.source && known.proved_at != 0)
    proved.other_port = known.port == proved.port ? known.other_port : known.port;
  entrance_of(hash).update(proved);
}

}  // namespace tidegate::attach
