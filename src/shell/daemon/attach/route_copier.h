#pragma once

#include <array>
#include <map>
#include <string>
#include <thread>
#include <vector>

#include "daemon/attach/driver_watch.h"
#include "daemon/attach/neighbour_watch.h"
#include "daemon/attach/program.h"
#include "daemon/attach/xdp_features.h"

namespace tidegate::attach {

// A thread that keeps the XDP program's routes as the kernel's are. The kernel drops some routes without a
// notice of its own, so after any notice it reads them all again. It takes them all away while XDP must leave
// packets to the kernel.
class RouteCopier {
 public:
  RouteCopier(const Program& program, std::vector<std::string> devices);
  RouteCopier(const RouteCopier&) = delete;
  RouteCopier& operator=(const RouteCopier&) = delete;

  // It makes the first copy at once.
  [[nodiscard]] absl::Status start();

 private:
  struct Copy {
    std::map<Prefix, XdpRoute> routes;
    absl::Status failure;  // Why there are none.
    bool has_obstacle = false;
  };

  void run(const std::stop_token& stop);
  void announce_changes(const std::stop_token& stop, std::vector<std::size_t> last);
  void refresh(Family family, bool has_changed);
  [[nodiscard]] absl::Status copy_routes(Copy& copy, Family family) const;
  [[nodiscard]] absl::Status write(Copy& copy, const std::map<Prefix, XdpRoute>& wanted) const;

  const Program& program_;
  std::vector<std::string> devices_;
  std::array<Copy, 2> copies_;  // IPv4's, then IPv6's.
  DriverWatch drivers_;
  absl::Status losses_;  // As that last found.
  XdpFeatures features_;
  NeighbourWatch neighbours_;  // For the announcer.

  // Of the neighbours, the routes and devices, the firewall, and if the kernel has them, IPsec and
  // `features_`.
  std::array<Fd, 5> changes_;
  std::jthread thread_;
  std::jthread announcer_;
};

}  // namespace tidegate::attach
