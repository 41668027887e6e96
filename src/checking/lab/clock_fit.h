#pragma once

#include <optional>
#include <span>

#include "audit/records.h"
#include "base/time.h"

// Puts the times that a tap took on the lab's clock, and says how wrong they can be.
namespace tidegate::lab {

// The lab read its clock at some moment between the tap's two readings. That is all that is assumed of the
// network: the two ways may take any time, and different times.
struct ClockExchange {
  Duration asked{};
  Duration lab{};
  Duration answered{};

  [[nodiscard]] Duration round_trip() const { return answered - asked; }
  [[nodiscard]] Duration offset() const { return lab - (asked + round_trip() / 2); }
};

// The lab's time as a straight line in the tap's.
struct ClockFit {
  Duration offset{};  // At the tap's time 0.
  double drift = 0;

  // In each stretch that has exchanges, they prove that the line is no further than this from the lab's
  // clock.
  Duration error{};

  [[nodiscard]] Duration on_lab_clock(Duration time) const {
    return time + offset + from_seconds(drift * to_seconds(time));
  }
  void correct(std::span<audit::PacketRecord> packets) const;
};

// A clock is taken to keep its rate within a stretch, and between stretches while its host is cut off.
inline constexpr Duration kClockStretch = 2s;

// Requires exchanges in order of asking. None unless some lie before `from` and some after `until`.
[[nodiscard]] std::optional<ClockFit> fit_clock(std::span<const ClockExchange> exchanges, Duration from,
                                                Duration until);

}  // namespace tidegate::lab
