#pragma once

#include <set>
#include <string>
#include <vector>

#include "daemon/attach/pins.h"
#include "daemon/attach/program.h"

// The devices between which an attached server forwards in the driver: see bpf/xdp.h.
namespace tidegate::attach {

// Removes tidegate's XDP program from the device, if it has one.
[[nodiscard]] absl::Status detach_xdp(int device);

// It has no name if the device has no XDP program of tidegate's.
[[nodiscard]] OwnProgram own_xdp_program(int device);

class XdpPorts {
 public:
  XdpPorts(const Program& program, std::vector<std::string> names, std::vector<std::string> facing_members)
      : program_(program), names_(std::move(names)), facing_members_(std::move(facing_members)) {}

  // Fails unless each device would take the program, or is `awaited`. It leaves them all as they were.
  [[nodiscard]] absl::Status try_out(const std::vector<std::string>& awaited) const;

  // Puts the program on the named devices, and tells it of them. It tries all, and returns the first failure.
  // Call it after each change of a device, once the programs at tcx are in place.
  [[nodiscard]] absl::Status update();

  // Removes the program from all devices that update() has not just given it to, as an earlier run may have.
  [[nodiscard]] absl::Status detach_others() const;

 private:
  [[nodiscard]] absl::StatusOr<int> open_port(const std::string& name);

  const Program& program_;
  std::vector<std::string> names_;
  std::vector<std::string> facing_members_;
  std::set<int> devices_;  // That the program knows of.
};

}  // namespace tidegate::attach
