#pragma once

#include <string>

#include "scenario/workload.h"

namespace tidegate {

// From a benchmark's arguments, SERVERS GROUPS MEMBERS. Without them, the reference region.
[[nodiscard]] inline scenario::WorkloadOptions region_size(int argc, char** argv) {
  scenario::WorkloadOptions size{.duration = std::chrono::seconds(1)};
  if (argc == 4) {
    size.servers = std::stoi(argv[1]);
    size.groups = std::stoul(argv[2]);
    size.members = std::stoull(argv[3]);
  }
  return size;
}

}  // namespace tidegate
