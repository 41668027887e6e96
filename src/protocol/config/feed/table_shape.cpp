#include "config/feed/table_shape.h"

#include "config/group.h"

namespace tidegate {

wire::TableShape to_shape(const TablePlan& plan) {
  wire::TableShape shape;
  shape.mutable_dense_ranges()->Add(plan.dense_ranges.begin(), plan.dense_ranges.end());
  shape.set_hashed_ipv4(plan.hashed_ipv4);
  shape.set_hashed_ipv6(plan.hashed_ipv6);
  shape.set_on_networks(plan.on_networks);
  return shape;
}

TablePlan to_plan(const wire::TableShape& shape) {
  const std::uint64_t members = std::uint64_t{kDenseMembers} * shape.dense_ranges_size() +
                                shape.hashed_ipv4() + shape.hashed_ipv6() + shape.on_networks();
  if (members > kMaxRegionMembers) return {};
  return {{shape.dense_ranges().begin(), shape.dense_ranges().end()},
          shape.hashed_ipv4(),
          shape.hashed_ipv6(),
          shape.on_networks()};
}

}  // namespace tidegate
