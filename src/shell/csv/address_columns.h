#pragma once

#include <cstddef>
#include <map>
#include <string>
#include <vector>

#include "absl/status/status.h"
#include "csv/table.h"

namespace tidegate::csv {

// Finds the unknown columns of a table of groups that hold addresses, as those would go without a cap.
class AddressColumns {
 public:
  // Refuses addresses under a title that means members, such as `members_v6` or `IPv6`. Those under any
  // other, such as `gateway`, are only remembered.
  [[nodiscard]] absl::Status note(const Row& row);

  // Quoted, and at most ten. A column without a title has its number.
  [[nodiscard]] std::vector<std::string> titles() const;

 private:
  std::map<std::size_t, std::string> titles_;  // By position.
};

}  // namespace tidegate::csv
