#include "node/neighbour_gate.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <utility>

#include "packet/vxlan.h"

namespace tidegate {
namespace {

// Takes one packet from a bucket that passes at most `bytes` in any second, and returns when the bucket is
// full again; nothing if it has no room. Half of the bytes are its depth, and the other half its rate.
std::optional<Instant> take_one(Instant now, Instant full_at, double bytes) {
  const auto packets = static_cast<std::int64_t>(bytes / kLongestNeighbourDiscovery);
  if (packets == 0) return std::nullopt;
  const Instant after = std::max(now, full_at) + Duration{2s} / packets;
  if (full_at > now && after > now + 1s) return std::nullopt;
  return after;
}

}  // namespace

bool NeighbourGate::admit(Instant now, std::span<const std::byte> datagram, const PacketHeader& header,
                          const TunnelSource& from) {
  return admit_frame(now, frame_in(datagram), header, from);
}

bool NeighbourGate::admit_frame(Instant now, std::span<const std::byte> frame, const PacketHeader& header,
                                const TunnelSource& from) {
  const NeighbourSender sender{from.host, from.port, ethernet::source_mac(frame), header.source,
                               worker_.party_of(header)};
  if (header.source.family == Family::kIpv4) return senders_.admit(now, sender);
  return admit_discovery(now, header, sender);
}

bool NeighbourGate::admit_discovery(Instant now, const PacketHeader& header, const NeighbourSender& sender) {
  Charge groups;
  worker_.classify({&header, 1}, {&groups, 1});
  boost::container::static_vector<std::pair<CapId, Instant>, 4> taken;
  bool crosses_block = false;
  for (const Direction direction : {Direction::kEgress, Direction::kIngress}) {
    const GroupId member = direction == Direction::kEgress ? groups.source : groups.destination;
    if (member == kNoGroup) continue;
    // Without a ceiling the two slots are the same, and its bucket is set to the same time twice.
    for (const GroupId slot : {member, worker_.customer_of(member)}) {
      CapId cap = cap_id(slot, direction);
      if (worker_.is_blocked(cap)) {  // The other direction needs its neighbours too.
        cap = cap_id(slot, direction == Direction::kEgress ? Direction::kIngress : Direction::kEgress);
        crosses_block = true;
      }
      if (worker_.is_blocked(cap)) return false;
      const std::optional<double> even_bytes = worker_.even_bytes_of(cap);
      if (!even_bytes) continue;
      const std::optional<Instant> full_at = take_one(now, full_at_[cap], kUnchargedPart * *even_bytes);
      if (!full_at) {
        if (senders_.admit(now, sender)) worker_.favour(now, header);
        return false;
      }
      taken.emplace_back(cap, *full_at);
    }
  }
  // A packet that meets no cap needs no exemption, and so leaves its sender's room to those that do.
  if ((taken.empty() && !crosses_block) || !senders_.admit(now, sender)) return false;
  for (const auto& [cap, full_at] : taken) full_at_[cap] = full_at;
  return true;
}

}  // namespace tidegate
