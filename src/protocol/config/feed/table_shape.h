#pragma once

#include "packet/table_plan.h"
#include "wire/config.pb.h"

// A TablePlan on its way from a replica to the servers.
namespace tidegate {

[[nodiscard]] wire::TableShape to_shape(const TablePlan& plan);

// Asks for no more than the largest region could need.
[[nodiscard]] TablePlan to_plan(const wire::TableShape& shape);

}  // namespace tidegate
