#pragma once

#include <functional>
#include <utility>
#include <vector>

#include "absl/container/btree_map.h"
#include "packet/address_table.h"
#include "police/verdict.h"

namespace tidegate {

// The bytes of each cap that were too big for the next hop. They never reach the policer, so they use none of
// the cap, and are not billed.
class TooBigTally {
 public:
  void add(const PacketHeader& packet, const AddressTable& addresses,
           const std::function<GroupLimits(GroupId)>& limits_of);

  // Appends what was added since the last call.
  void collect(std::vector<Usage>& usage);

 private:
  // By serial, as a slot may pass to another group between two collections.
  absl::btree_map<std::pair<std::uint64_t, Direction>, Usage> caps_;
};

}  // namespace tidegate
