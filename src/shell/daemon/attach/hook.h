#pragma once

#include <array>
#include <cstdint>

#include "absl/status/statusor.h"
#include "daemon/attach/pins.h"
#include "net/fd.h"

namespace tidegate::attach {

// One that leaves every packet to the next program.
[[nodiscard]] absl::StatusOr<Fd> load_idle_program(const char* name);

// The place where a program sees the packets that come in at one device, or those that go out. It is tcx, or
// clsact before Linux 6.6. Either way the device itself keeps the program and its maps, so they stay when the
// process ends.
struct Hook {
  enum class Side : std::uint8_t { kIncoming, kOutgoing };

  // In the order in which a daemon takes them over. An earlier one's outgoing programs drop its packets.
  static constexpr std::array kSides = {Side::kOutgoing, Side::kIncoming};

  // Puts the program before all others. It replaces an earlier one of tidegate's atomically. If it is there
  // already, but behind another, it is moved, and `stand_in` takes its packets for those few milliseconds.
  [[nodiscard]] absl::Status attach(const Fd& program, const Fd& stand_in) const;

  // Fails if attach() would. It leaves the hook as it was, and does nothing to packets.
  [[nodiscard]] absl::Status try_out() const;

  // The kernel's number for the program that runs first, whoever's it is, or 0.
  [[nodiscard]] std::uint32_t first_id() const;

  // How many programs and tc filters there are, whoever's they are.
  [[nodiscard]] absl::StatusOr<std::size_t> count_all() const;

  // It has no name if tidegate has no program here.
  [[nodiscard]] OwnProgram own_program() const;

  // Removes tidegate's programs, and no other.
  [[nodiscard]] absl::Status detach() const;

  // If so, no qdisc or filter can be in the way, and its programs go with the device into another namespace.
  [[nodiscard]] bool is_tcx() const;

  int device = 0;
  Side side = Side::kIncoming;
};

}  // namespace tidegate::attach
