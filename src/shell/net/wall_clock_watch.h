#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>

#include "base/time.h"

namespace tidegate {

inline constexpr Duration kHarmlessWallJump = 5ms;

// Sees the wall clock jump ahead of local_now(). A hypervisor or a time daemon sets it so after a pause in
// which the machine's other clocks have stood still.
class WallClockWatch {
 public:
  WallClockWatch();

  // Since the last follow(). Any thread may ask.
  [[nodiscard]] bool has_jumped() const;

  // Returns the same, and starts afresh. `on_jump` runs while has_jumped() still holds. One thread must call
  // it several times a second, as the allowance for a slewed wall clock grows meanwhile.
  bool follow(absl::FunctionRef<void()> on_jump);

 private:
  [[nodiscard]] bool is_ahead(Duration wall) const;

  std::atomic<Duration> wall_;  // As of the last follow()...
  std::atomic<Duration> lead_;  // ...and how far it was ahead of local_now() then, at most.
};

}  // namespace tidegate
