#include "node/bypass_tally.h"

namespace tidegate {

void BypassTally::add(const PacketHeader& packet, std::uint64_t Usage::* fate, const AddressTable& addresses,
                      const std::function<GroupLimits(GroupId)>& limits_of) {
  for (const auto& [address, direction] :
       {std::pair{packet.source, Direction::kEgress}, std::pair{packet.destination, Direction::kIngress}}) {
    for (GroupId slot = addresses.find(address); slot != kNoGroup;) {
      const GroupLimits limits = limits_of(slot);
      Usage& usage = caps_[{limits.serial, direction}];
      usage.cap = cap_id(slot, direction);
      usage.limits = limits;
      usage.offered_bytes += packet.length;
      usage.*fate += packet.length;
      slot = limits.parent;
    }
  }
}

void BypassTally::collect(std::vector<Usage>& usage) {
  for (const auto& [key, entry] : caps_) usage.push_back(entry);
  caps_.clear();
}

}  // namespace tidegate
