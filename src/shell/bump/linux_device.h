#pragma once

#include "absl/status/status.h"

// A port such as AF_XDP lies on a device of Linux, of which its driver says too little.
namespace tidegate::bump {

// Makes the device show every frame as it is on the wire, or says why it cannot.
[[nodiscard]] absl::Status prepare_linux_device(unsigned index, unsigned longest_frame);

// For AF_XDP, which leaves the frames of any further queue to Linux.
[[nodiscard]] absl::Status check_linux_queues(unsigned index, unsigned queues);

[[nodiscard]] bool linux_device_has_link(unsigned index);

}  // namespace tidegate::bump
