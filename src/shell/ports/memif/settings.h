#pragma once

#include <cstdint>
#include <string>

#include "absl/status/statusor.h"
#include "ports/spelling.h"

namespace tidegate::ports::memif {

// The keys and their defaults are those of DPDK's driver.
struct Settings {
  [[nodiscard]] static absl::StatusOr<Settings> read(const Spelling& spelling);

  bool is_server = false;
  std::uint32_t id = 0;
  std::string socket;  // An abstract name starts with a zero byte.
  std::string secret;
  unsigned ring_bits = 0;  // Only a client chooses.
};

}  // namespace tidegate::ports::memif
