#pragma once

#include <cstdint>
#include <memory>

#include "sim/clock.h"

namespace tidegate::sim {

// How much a TCP sender may have on its way, and how fast it sends that. Amounts are in segments.
class Congestion {
 public:
  enum class Kind : std::uint8_t { kCubic, kBbr };

  struct Ack {
    TrueTime at;
    Duration round_trip;
    double segments = 0;
    double in_flight = 0;
    double delivery_rate = 0;   // A second, while this packet was on its way.
    bool begins_round = false;  // It was sent after the last such was acknowledged.
  };

  static constexpr double kFirstWindow = 10;

  [[nodiscard]] static std::unique_ptr<Congestion> make(Kind kind);
  virtual ~Congestion() = default;

  virtual void acknowledge(const Ack& ack) = 0;
  virtual void back_off(TrueTime now) = 0;  // Once for each window with a loss or a mark.
  void time_out() { window_ = 1; }

  [[nodiscard]] double window() const { return window_; }
  [[nodiscard]] double pace() const { return pace_; }  // A second. 0 if only acknowledgements pace it.

 protected:
  double window_ = kFirstWindow;
  double pace_ = 0;
};

}  // namespace tidegate::sim
