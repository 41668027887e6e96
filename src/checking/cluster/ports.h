#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "net/fd.h"

namespace tidegate {

// Finds free ports and keeps them from other programs for as long as it lives, while letting a node bind them
// with SO_REUSEADDR. To a peer, a reserved port without its node looks closed.
class PortReservations {
 public:
  PortReservations();

  // Reserves one port number on `ip` for both UDP and TCP, and returns IP:PORT.
  [[nodiscard]] absl::StatusOr<std::string> reserve(const std::string& ip);

 private:
  std::uint64_t next_;
  std::vector<Fd> placeholders_;
};

}  // namespace tidegate
