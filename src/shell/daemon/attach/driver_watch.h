#pragma once

#include <map>

#include "daemon/attach/program.h"

namespace tidegate::attach {

// The XDP program bills a frame as it gives that to a driver, and cannot learn whether it is taken. This
// finds out afterwards, from the devices' counters.
class DriverWatch {
 public:
  // Long enough for a driver to send and count what it has taken.
  static constexpr Duration kLookGap = 250ms;

  explicit DriverWatch(const Program& program) : program_(program) {}

  // If frames have been lost, it marks a gap in the bills, and fails for a while. XDP must then rest, as the
  // programs at tcx can tell which packets leave. Leave kLookGap between two calls.
  [[nodiscard]] absl::Status look(Instant now);

 private:
  // One device's counts of frames. The first three wrap round.
  struct Counts {
    std::uint32_t given = 0;
    std::uint32_t sent = 0;  // With the kernel's own.
    std::uint32_t refused = 0;
    std::uint32_t owed = 0;  // Given since the last look, and not yet sent.
  };

  [[nodiscard]] bool has_lost_frames(int device, std::uint32_t sent, std::uint32_t refused);
  void rest(Instant now, std::string_view device);

  const Program& program_;
  std::map<int, Counts> counts_;  // By device.
  Duration rest_{};
  Instant rests_until_ = kLongAgo;
  absl::Status loss_;
};

}  // namespace tidegate::attach
