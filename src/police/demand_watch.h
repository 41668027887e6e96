#pragma once

#include <cstdint>

#include "police/demand.h"
#include "police/terms.h"

namespace tidegate {

// The part of a packet that counts as demand, if its other cap is at `load`. Each of two full caps reckons
// with a little more than the other passes now, so that neither holds the other down.
[[nodiscard]] inline float part_passed(float load) {
  constexpr float kMargin = 1.15F;
  return load > kMargin ? kMargin / load : 1;
}

// Measures one cap's demand on one server, and decides when the owner needs to hear of it.
class DemandWatch {
 public:
  // Only `part` of such packets is demand, as their other cap refuses the rest.
  void add(Instant at, std::uint64_t bytes, float part = 1) {
    estimator_.add(at, bytes);
    part_ += (part - part_) / 64;
  }

  [[nodiscard]] Demand current(Instant now, Regime regime);

  // Whether the owner's figure is too far off. Cheap when called again within a millisecond.
  [[nodiscard]] bool has_news(Instant now, Regime regime, double slice_rate, bool strained);

  // Whether demand is thick, and several times the owner's figure or much better known by now.
  [[nodiscard]] bool has_surged(Instant now);

  // Whether packets come so often that one ask covers several, as of the last report.
  [[nodiscard]] bool is_dense() const;

  // When a silence would become news; kNever if the owner expects none.
  [[nodiscard]] Instant silence_due(Regime regime) const;

  // Returns the figure to send, and remembers it.
  Demand report(Instant now, Regime regime);

  // Someone else wants this server's share. Traffic has then often just moved, so a shorter silence will do.
  void suspect_move(Instant now) { suspected_at_ = now; }

  // Packets have been piling up since `since`. A figure that says they should not is out of date.
  void note_backlog(Instant since, double share_rate) {
    if (reported_ < share_rate) estimator_.forget_before(since);
  }

  // Packets that came earlier keep the share busy until then, so a silence is no news sooner.
  void note_busy(Instant until) { busy_until_ = until; }

  void forget_before(Instant time) { estimator_.forget_before(time); }
  void rescale(double factor) { estimator_.rescale(factor); }

  // The owner no longer keeps a figure.
  void forget_report() { reported_ = 0; }

  [[nodiscard]] double reported() const { return reported_; }
  [[nodiscard]] double reported_in_full() const { return reported_ / part_; }
  [[nodiscard]] Instant last_arrival() const { return estimator_.last_arrival(); }

 private:
  [[nodiscard]] Instant silence_shows(Regime regime) const;

  DemandEstimator estimator_;
  float part_ = 1;  // Of recent packets. It is applied afterwards, so that two caps measure one stream alike.
  double reported_ = 0;
  double reported_arrivals_ = 0;
  Instant busy_until_ = kLongAgo;
  Instant next_review_ = kLongAgo;
  Instant suspected_at_ = kLongAgo;
  Instant silent_since_ = kLongAgo;  // A reported silence stands until the next arrival.
};

}  // namespace tidegate
