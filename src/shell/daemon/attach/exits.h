#pragma once

#include <string>
#include <vector>

#include "daemon/attach/program.h"

// The machine's other devices. A packet that came in without paying may leave by any of them: see
// bpf/unpaid.h.
namespace tidegate::attach {

struct Device {
  std::string name;
  int index = 0;
  unsigned type = 0;  // One of the ARPHRD_ numbers.
};

// All devices of this network namespace.
[[nodiscard]] absl::StatusOr<std::vector<Device>> list_devices();

// Puts an exit program on each device that packets can leave the machine by, unless it is attached or one of
// the TAPs. It tries all devices, and returns the first failure.
[[nodiscard]] absl::Status watch_exits(const Program& program);

}  // namespace tidegate::attach
