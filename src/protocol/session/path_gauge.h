#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <utility>

#include "lease/fading_peak.h"
#include "session/datagram_count.h"
#include "session/stamp.h"
#include "wire/slice.pb.h"

namespace tidegate {

// What one end of a link knows of the path to the other: its round trip, and how much it loses. Both ends
// write that on each datagram.
class PathGauge {
 public:
  explicit PathGauge(Duration round_trip = {},
                     std::shared_ptr<DatagramCount> count = std::make_shared<DatagramCount>())
      : round_trip_(round_trip), spread_(round_trip / 4), count_(std::move(count)) {}

  // The round trip without any backlog. The end that knows it chooses the number of copies for both.
  void set_clear_round_trip(Duration round_trip) { clear_round_trip_ = round_trip; }

  // The other end may have started its clock and its numbers anew, with this datagram.
  void start_from(Instant now, const wire::SliceBundle& bundle);

  // Returns false, and does nothing, if this is the datagram that it heard last.
  bool hear(Instant now, const wire::SliceBundle& bundle);

  // That datagram answers something recent. Clocks drift, so only such a one times the path. Returns its
  // round trip, once.
  std::optional<Duration> note_answer();
  void note_loss(Instant now) { count_->note_loss(now); }

  // Decides how often the next datagrams are sent. A repeat comes too late for the tokens behind it, so a
  // path that loses some gets each several times.
  void choose_copies(Instant now, bool may_copy);
  [[nodiscard]] std::uint32_t copies() const { return copies_; }

  // Call it once for each datagram, copies included.
  void label(Instant now, wire::SliceBundle& bundle);

  // These compare the views that two threads have of one path. One lags if it has read its datagrams later.
  [[nodiscard]] Instant heard_at() const { return heard_ ? heard_->at : kLongAgo; }
  [[nodiscard]] bool lags(const PathGauge& other) const;

  [[nodiscard]] Duration round_trip() const { return round_trip_; }

  // Nearly every round trip is shorter.
  [[nodiscard]] Duration slow_round_trip() const { return round_trip_ + 4 * spread_; }

  // How much longer than the path's recent best the last datagram took, with what it answered.
  [[nodiscard]] Duration delay() const { return delay_; }
  [[nodiscard]] Duration last_round_trip() const { return best_round_trip_ + delay_; }

  // The datagram that it heard last has acknowledged a frame this long after that was sent, beyond the other
  // end's own delays. What the path has just taken is no lateness, though the mean may not show it yet.
  void note_acknowledgement(Instant now, Duration after) {
    const Duration by = after - std::max(round_trip_, last_round_trip());
    // Less than that costs no token, and comes from the jitter of any healthy path.
    if (by > tuning::kTokenLife && !has_lost_lately(now))
      lateness_.note(now, std::min(by, 2 * tuning::kFarRoundTrip));
  }

  // For so long the other end has lately left frames unread, as when it waits for a core. Round trips hide
  // that, as they time only the newest datagram that it has read.
  [[nodiscard]] Duration lateness(Instant now) const {
    if (has_lost_lately(now)) return 0s;  // A loss looks the same, until it has been counted.
    return std::clamp<Duration>(lateness_.at(now), 0s, 2 * tuning::kFarRoundTrip);
  }

  // Either way.
  [[nodiscard]] bool has_lost_lately(Instant now) const {
    return others_lost_ > 0 || count_->has_lost_lately(now);
  }

  // Whether the path loses so much, either way, that streams stall in spite of the copies.
  [[nodiscard]] bool is_failing() const {
    return std::max(count_->loss(), others_lost_ / tuning::kLossDatagrams) > tuning::kFailingLoss;
  }

 private:
  void measure_delay(Instant now, Duration round_trip);
  [[nodiscard]] std::uint32_t lost(Instant now) const;  // See SliceBundle.

  std::optional<Heard> heard_;
  std::pair<Stamp, std::uint32_t> last_datagram_;  // Its stamp and number.
  std::optional<Duration> sample_;                 // Its round trip, until that has been counted.

  Duration round_trip_;
  Duration spread_;
  Duration best_round_trip_{};
  Duration delay_{};
  Instant delay_measured_at_ = kLongAgo;
  std::optional<Duration> clear_round_trip_;
  lease::FadingPeak lateness_{kLongAgo, 100ms};

  std::shared_ptr<DatagramCount> count_;
  std::uint32_t others_lost_ = 0;
  std::uint32_t copies_ = 1;
};

}  // namespace tidegate
