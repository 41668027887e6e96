#include "packet/table_plan.h"

#include <algorithm>

namespace tidegate {

void TableCensus::count(const Prefix& member, int change) {
  if (member.base.scope.has_network()) all_on_networks_ += change;
  if (member.host_bits() != 0 || member.base.scope.is_default()) return;
  if (member.base.scope.has_network()) {
    on_networks_ += change;
    return;
  }
  (member.base.family == Family::kIpv4 ? ipv4_[member.base.low >> 16U] : ipv6_) += change;
}

TablePlan TableCensus::plan() const {
  TablePlan plan{.hashed_ipv6 = ipv6_, .on_networks = on_networks_};
  for (const auto& [range, members] : ipv4_) {
    if (members >= kDenseMembers) {
      plan.dense_ranges.push_back(range);
    } else {
      plan.hashed_ipv4 += members;
    }
  }
  std::ranges::sort(plan.dense_ranges);
  return plan;
}

}  // namespace tidegate
