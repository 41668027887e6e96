#include "daemon/usable_cores.h"

#include <sched.h>

#include <algorithm>
#include <cstdint>
#include <fstream>
#include <string>
#include <thread>

namespace tidegate {
namespace {

// Under the root of cgroup v2.
std::filesystem::path own_control_group(const std::filesystem::path& root) {
  std::ifstream file(root / "proc/self/cgroup");
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("0::/")) return line.substr(4);
  }
  return {};
}

}  // namespace

unsigned usable_cores(const std::filesystem::path& root) {
  cpu_set_t allowed;
  std::uint64_t cores = sched_getaffinity(0, sizeof allowed, &allowed) == 0
                            ? CPU_COUNT(&allowed)
                            : std::thread::hardware_concurrency();
  for (std::filesystem::path group = own_control_group(root);; group = group.parent_path()) {
    // It holds "QUOTA PERIOD", or "max PERIOD".
    std::ifstream file(root / "sys/fs/cgroup" / group / "cpu.max");
    std::uint64_t quota = 0;
    if (std::uint64_t period = 0; file >> quota >> period && period > 0)
      cores = std::min(cores, quota / period);
    if (group.empty()) return static_cast<unsigned>(std::max<std::uint64_t>(cores, 1));
  }
}

}  // namespace tidegate
