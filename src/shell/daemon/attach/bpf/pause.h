#pragma once

#include "daemon/attach/bpf/kernel.h"
#include "net/wall_clock_watch.h"

// The clocks of a paused virtual machine stand still, so no deadline shows that its shares have been given to
// others. The kernel watches for the same signs as a relay's workers do: see daemon/reminders.h.
namespace tidegate::attach {

// Reading a second clock for every packet would cost about 30 ns.
inline constexpr Duration kWallCheckGap = 100us;

// For the reminders' socket. Returns how many bytes of the datagram to keep.
[[nodiscard]] inline int count_reminder(const Packet& packet) {
  ++shared().reminders_come;
  return packet.len;
}

[[nodiscard]] inline bool has_wall_clock_jumped(CoreMemory& core, Instant now) {
  if (now < core.wall_checked_at + kWallCheckGap) return false;
  const Instant by_wall = shared().wall_origin.load() + Duration{call<BPF_FUNC_ktime_get_tai_ns>()};
  if (by_wall > Clock::read().now + kHarmlessWallJump) return true;
  core.wall_checked_at = now;
  return false;
}

// The daemon's verdict is read last, as it publishes that before it marks a sign as seen.
[[nodiscard]] inline bool may_have_paused(CoreMemory& core, Instant now) {
  return shared().reminders_read.load() != shared().reminders_come.load() ||
         has_wall_clock_jumped(core, now) || !shared().trusts_clock.load();
}

}  // namespace tidegate::attach
