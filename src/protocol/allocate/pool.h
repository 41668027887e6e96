#pragma once

#include "allocate/fleet_view.h"

namespace tidegate {

// One cap's pool as the token server sees it, on the owner or on a host. It measures the asks and says which
// fit. Whoever derives from it has the share, and the last word.
class Pool {
 public:
  Pool(CapId cap, Askers& askers)
      : cap_(cap), askers_(askers), pooled_(grain(askers)), asked_(grain(askers)) {}
  virtual ~Pool() = default;

  [[nodiscard]] CapId cap() const { return cap_; }

  // Counts an ask as demand, and tells the server if its figure is stale.
  void note_ask(Instant now, ServerIndex server, const Ask& ask, const Ask::Part& part);

  [[nodiscard]] Fit fit(Instant now, ServerIndex server, const Ask& ask, const Ask::Part& part);
  [[nodiscard]] Duration longest_wait() const {
    return terms_.fairness.full ? shaper_.limits().queue + tuning::kLightQueue : tuning::kLongestHold;
  }
  [[nodiscard]] Shaper& shaper() { return shaper_; }

  // Packets are waiting for the pool although the cap has room.
  void note_wait() {
    if (!terms_.fairness.full) pressed_ = has_news_ = true;
  }

  // Tells the server of the cap's fairness and host.
  virtual void advise(Instant now, ServerIndex server) = 0;

  // Otherwise those who ask are sent elsewhere.
  [[nodiscard]] virtual bool is_here() const = 0;

  [[nodiscard]] virtual const Meter& meter() const = 0;
  [[nodiscard]] virtual std::optional<Meter::Reservation> try_lend(Instant now, std::uint32_t bytes,
                                                                   Instant until) = 0;
  virtual void settle(Instant now, Meter::Reservation loan, Instant used_by) = 0;
  virtual void cancel(Instant now, Meter::Reservation loan) = 0;

 protected:
  struct Standing {
    bool speaks_for_itself = false;
    bool has_slice = false;
  };
  [[nodiscard]] virtual Standing standing(ServerIndex server, const Ask::Part& part) const = 0;
  [[nodiscard]] PoolLoad measure(Instant now);

  CapId cap_;
  Askers& askers_;
  Rate rate_;
  PoolTerms terms_;
  Shaper shaper_;
  DemandEstimator pooled_;
  DemandEstimator asked_;
  bool has_news_ = true;
  Instant measured_at_ = kLongAgo;

 private:
  [[nodiscard]] static Duration grain(const Askers& askers) { return askers.frame_gap + tuning::kPoolQueue; }

  Duration round_trip_{};
  Instant refused_at_ = kLongAgo;  // A server that is near.
  double train_bytes_ = 0;
  std::array<Instant, 3> huge_at_{kLongAgo, kLongAgo, kLongAgo};  // The last such trains, oldest first.
  ServerIndex last_asker_ = 0;
  ServerIndex last_advised_ = 0;
  Instant advised_at_ = kLongAgo;
  bool pressed_ = false;
};

}  // namespace tidegate
