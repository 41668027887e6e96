#include "sim/congestion.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace tidegate::sim {
namespace {

// RFC 9438, whose slow start ends as the delay rises, as in RFC 9406.
class Cubic final : public Congestion {
  void acknowledge(const Ack& ack) override {
    shortest_ = std::min(shortest_, ack.round_trip);
    if (window_ < threshold_) {
      window_ += ack.segments;
      if (ack.begins_round) round_ = {};
      round_ = {std::min(round_.shortest, ack.round_trip), round_.samples + 1};
      if (round_.samples >= 8 && round_.shortest > shortest_ + std::clamp<Duration>(shortest_ / 8, 4ms, 16ms))
        begin(ack.at, window_);
      return;
    }
    if (window_ > 2 * (ack.in_flight + ack.segments)) return;  // Something else holds it back.
    reno_ += 3 * (1 - kKept) / (1 + kKept) * ack.segments / window_;
    const double time =
        to_seconds(ack.at + shortest_ - began_at_) - std::cbrt((peak_ - threshold_) / kGrowth);
    const double target =
        std::clamp(std::max(peak_ + kGrowth * time * time * time, reno_), window_, 1.5 * window_);
    window_ += (target - window_) * std::min(1.0, ack.segments / window_);
  }

  void back_off(TrueTime now) override {
    const double peak = window_ < peak_ ? window_ * (1 + kKept) / 2 : window_;
    window_ = std::max(2.0, kKept * window_);
    begin(now, std::max(peak, window_));
  }

  void begin(TrueTime now, double peak) {
    began_at_ = now;
    peak_ = peak;
    threshold_ = reno_ = window_;
  }

  static constexpr double kKept = 0.7;
  static constexpr double kGrowth = 0.4;

  Duration shortest_ = Duration::max();
  struct {
    Duration shortest = Duration::max();
    int samples = 0;
  } round_;
  TrueTime began_at_{};
  double threshold_ = HUGE_VAL;
  double peak_ = 0;
  double reno_ = 0;
};

// The first version, which ignores losses. It neither looks for policers nor drains its path every 10 s.
class Bbr final : public Congestion {
  void acknowledge(const Ack& ack) override {
    shortest_ = std::min(shortest_, ack.round_trip);
    if (ack.begins_round) rates_[++round_ % rates_.size()] = 0;
    double& latest = rates_[round_ % rates_.size()];
    latest = std::max(latest, ack.delivery_rate);
    const double rate = std::ranges::max(rates_);
    if (ack.begins_round && flat_rounds_ < 3) {
      flat_rounds_ = rate < 1.25 * last_growth_ ? flat_rounds_ + 1 : 0;
      if (flat_rounds_ == 0) last_growth_ = rate;
    }
    const bool starts = flat_rounds_ < 3;
    const double path = rate * to_seconds(shortest_);
    has_drained_ |= !starts && ack.in_flight <= path + kOffloads;
    pace_ = rate * (starts ? kStartGain : has_drained_ ? kGains[round_ % kGains.size()] : 1 / kStartGain);
    const double packet = std::clamp(rate / 1000, 2.0, kOffloads / 3);
    window_ = std::min(window_ + ack.segments,
                       std::max(kFirstWindow, (starts ? kStartGain : 2) * path + 3 * packet));
  }

  void back_off(TrueTime /*now*/) override {}

  static constexpr double kStartGain = 2.885;
  static constexpr std::array kGains{1.25, 0.75, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0};
  static constexpr double kOffloads = 129;  // Three packets of 64 kB.

  Duration shortest_ = Duration::max();
  std::array<double, 10> rates_{};  // The highest of each of the last rounds.
  std::size_t round_ = 0;
  double last_growth_ = 0;
  int flat_rounds_ = 0;
  bool has_drained_ = false;
};

}  // namespace

std::unique_ptr<Congestion> Congestion::make(Kind kind) {
  if (kind == Kind::kBbr) return std::make_unique<Bbr>();
  return std::make_unique<Cubic>();
}

}  // namespace tidegate::sim
