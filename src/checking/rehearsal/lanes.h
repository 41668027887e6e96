#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/time.h"
#include "tidegate/tidegate.h"

namespace tidegate::rehearsal {

using AddressBytes = std::array<std::uint8_t, sizeof(tidegate_packet::source)>;

// One row's packets on one server.
struct Lane {
  Duration start{};
  Duration end{};
  double gap_ns = 0;  // The mean time from one packet, or one train, to the next.
  std::uint32_t row = 0;
  std::uint32_t step_us = 0;  // Its verdicts are counted by steps of this length.
  std::uint32_t burst = 1;
  std::uint32_t first_address = 0;  // One end takes these of ServerLoad::addresses in turn.
  std::uint32_t addresses = 0;
  tidegate_packet header{};  // With a length of scenario::kImix, each packet draws its own.
  std::uint8_t poisson = 0;
  std::uint8_t varies_source = 0;  // Otherwise the destination varies.
};

// All that one server, or one of its workers, is to be offered.
struct ServerLoad {
  std::uint64_t seed = 0;
  std::uint16_t server = 0;
  std::vector<Lane> lanes;  // In order of starting.
  std::vector<AddressBytes> addresses;

  // How many counts there will be if no packet is dropped or held, at most.
  [[nodiscard]] std::size_t steps() const;
};

// A worker's part of a server's load. Heavy lanes are divided among all workers, as a network card would
// divide their flows, and the others are dealt out whole.
[[nodiscard]] ServerLoad part_of(const ServerLoad& load, std::uint32_t worker, std::uint32_t workers);

// Only the same build can read these bytes. What decode() returns is safe to play.
[[nodiscard]] std::string encode(const ServerLoad& load);
[[nodiscard]] absl::StatusOr<ServerLoad> decode(std::string_view bytes);

}  // namespace tidegate::rehearsal
