#pragma once

#include <map>

#include "daemon/attach/program.h"

namespace tidegate::attach {

// The XDP program bills a frame as it gives that to a driver, and cannot learn whether it is taken. This
// finds out afterwards, from the devices' counters.
class DriverWatch {
 public:
  // With a look itself, long enough for a driver to send and count what it has taken.
  static constexpr Duration kLookGap = 200ms;

  explicit DriverWatch(const Program& program) : program_(program) {}

  // If frames have been lost, it marks a gap in the bills, and fails for a while. XDP must then rest, as the
  // programs at tcx can tell which packets leave. Leave kLookGap between two calls.
  [[nodiscard]] absl::Status look(Instant now);

 private:
  using Frames = decltype(CoreMemory::xdp_frames);

  // One device's counts of frames. Totals wrap round.
  struct Counts {
    std::uint32_t of_xdp = 0;
    std::uint32_t of_kernel = 0;
    std::uint32_t due_of_kernel = 0;  // The same, a moment earlier.
    std::uint32_t sent = 0;
    std::uint32_t faults = 0;
    std::uint32_t queue_drops = 0;
    std::uint32_t queued = 0;
    std::uint32_t owed = 0;  // Not sent, but perhaps still on their way.
    bool is_used = false;    // By XDP, since the look before.
  };

  [[nodiscard]] std::uint32_t sum(Frames CoreMemory::* frames, int device) const;
  [[nodiscard]] bool has_lost_frames(int device, Counts present);
  void rest(Instant now, std::string_view device);

  const Program& program_;
  std::map<int, Counts> counts_;  // By device.
  Duration rest_{};
  Instant rests_until_ = kLongAgo;
  absl::Status loss_;
};

}  // namespace tidegate::attach
