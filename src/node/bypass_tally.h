#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "absl/container/btree_map.h"
#include "packet/address_table.h"
#include "packet/verdict.h"

namespace tidegate {

// The bytes of each cap that never reach the policer, and so use none of the cap. Those too big for the next
// hop are not billed, and those that an open server forwards are.
class BypassTally {
 public:
  // `fate` is the field of Usage that counts it.
  void add(const PacketHeader& packet, std::uint64_t Usage::* fate, const AddressTable& addresses,
           const std::function<GroupLimits(GroupId)>& limits_of);

  // Appends what was added since the last call.
  void collect(std::vector<Usage>& usage);

 private:
  // By serial, as a slot may pass to another group between two collections.
  absl::btree_map<std::pair<std::uint64_t, Direction>, Usage> caps_;
};

}  // namespace tidegate
