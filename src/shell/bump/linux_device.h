#pragma once

#include <optional>

#include "absl/status/status.h"
#include "net/fd.h"

// A port such as AF_XDP lies on a device of Linux, of which its driver says too little.
namespace tidegate::bump {

// Keeps other wire servers off the device while the result is open. One that merely tried to open it would
// take this one's XDP program away.
[[nodiscard]] absl::StatusOr<Fd> reserve_linux_device(const std::string& name);

// Makes the device show every frame as it is on the wire, or says why it cannot.
[[nodiscard]] absl::Status prepare_linux_device(unsigned index, unsigned longest_frame);

// For AF_XDP, which leaves the frames of any further queue to Linux.
[[nodiscard]] absl::Status check_linux_queues(unsigned index, unsigned queues);

struct LinuxLink {
  bool is_up = false;
  unsigned longest_frame = 0;
};

// Nothing if the device is gone.
[[nodiscard]] std::optional<LinuxLink> link_of_linux_device(unsigned index);

}  // namespace tidegate::bump
