#pragma once

#include <cstdint>

#include "absl/status/statusor.h"
#include "net/fd.h"

namespace tidegate::attach {

// The place where a program sees the packets that come in at one device, or those that go out. It is tcx, or
// clsact before Linux 6.6. Either way the device itself keeps the program and its maps, so they stay when the
// process ends, with no file system to mount.
struct Hook {
  enum class Side : std::uint8_t { kIncoming, kOutgoing };

  // Puts the program before all others, or in one step in place of an earlier one of tidegate's.
  [[nodiscard]] absl::Status attach(const Fd& program) const;

  // The kernel's number for the program of tidegate's that is attached here, or 0.
  [[nodiscard]] absl::StatusOr<std::uint32_t> attached_id() const;

  // Removes that program, if there is one, and no other.
  [[nodiscard]] absl::Status detach() const;

  int device = 0;
  Side side = Side::kIncoming;
};

[[nodiscard]] std::uint32_t id_of(const Fd& program);

}  // namespace tidegate::attach
