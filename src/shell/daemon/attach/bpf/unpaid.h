#pragma once

#include "daemon/attach/bpf/kernel.h"

// A packet for one of the machine's own addresses comes in without paying. The machine may forward it all the
// same: after destination NAT, out of a tunnel, or because it has given the address up. So the packet carries
// a note of its source, which pays if the packet goes out of any device.
namespace tidegate::attach {

// The note is this bit in `tc_index`, with an index into SharedMemory::unpaid_sources.
inline constexpr std::uint32_t kUnpaidBit = 0x4000;
static_assert(kUnpaidSources <= kUnpaidBit);

inline void note_unpaid(Packet& packet, const Address& source) {
  const std::uint32_t index = shared().next_unpaid_source.fetch_add(1) % kUnpaidSources;
  wrapped_at(shared().unpaid_sources, index) = source;
  packet.tc_index = kUnpaidBit | index;
  packet.tc_classid =
      kUnpaidBit | index;  // It replaces `tc_index` if a later tcx program accepts the packet.
}

[[nodiscard]] inline bool is_unpaid(const Packet& packet) { return (packet.tc_index & kUnpaidBit) != 0; }

// Removes the note, and returns the source as it was before any NAT.
[[nodiscard]] inline Address take_unpaid_source(Packet& packet) {
  const std::uint32_t index = packet.tc_index;
  packet.tc_index = 0;
  return wrapped_at(shared().unpaid_sources, index);
}

}  // namespace tidegate::attach
