#pragma once

#include <boost/lockfree/spsc_queue.hpp>
#include <span>

#include "datapath/backlog_debt.h"
#include "datapath/lane_terms.h"
#include "datapath/other_end_drops.h"
#include "enforce/worker_credit.h"
#include "packet/header.h"
#include "packet/verdict.h"
#include "policy/messages.h"

namespace tidegate {

class Lanes;

// What one worker decides by itself: the packets whose caps all have lanes. It takes no lock and allocates
// nothing.
class LanePolicer {
 public:
  // Totals of one cap, beside the forwarded bytes that the worker's credit counts.
  struct Counts {
    Published<std::uint64_t> dropped_bytes;
    Published<std::uint64_t> marked_bytes;
  };

  using Overflows = std::array<CapId, 2>;  // By Direction: a lane that had no room, or 0.

  struct Ruling {
    Verdict verdict = Verdict::kDrop;  // kHold leaves the packet to the control thread.
    Overflows overflowed{};
  };

  // On the control thread, before any batch.
  LanePolicer(Lanes& lanes, std::uint64_t seed);

  [[nodiscard]] WorkerCredit& worker_credit() { return worker_credit_; }
  [[nodiscard]] const WorkerCredit& worker_credit() const { return worker_credit_; }

  // Unless the server's configuration is `current`, no credit in hand passes a packet that no cap is enforced
  // on.
  void begin(Instant now, bool current);
  [[nodiscard]] bool is_current() const { return current_; }
  [[nodiscard]] bool may_draw() const { return may_draw_; }

  // These are for a packet that the credit in hand does not simply pay for. The first starts reading what the
  // second will need.
  void prefetch(CapId cap) const;
  [[nodiscard]] Ruling police(Instant now, const PacketHeader& header, const Charge& charge);

  [[nodiscard]] bool has_lanes(const Charge& charge) const;
  [[nodiscard]] bool is_enforced(const Charge& charge) const;
  [[nodiscard]] bool meets_full_lane(const Charge& charge) const;

  // See Worker.
  [[nodiscard]] std::size_t fit_in_one_call(std::span<const Charge> charges) const;
  [[nodiscard]] BacklogDebt::Caps enforced_caps(const Charge& charge) const;

  // Counts a packet as demand while it waits for police(), which stop_waiting() must precede.
  void start_waiting(Instant now, const PacketHeader& header, const Charge& charge);
  void stop_waiting(const Charge& charge);

  // Books a packet that can be neither policed nor held. Only one that no cap is enforced on may pass.
  void refuse(Instant now, const PacketHeader& header, const Charge& charge, Verdict verdict);
  void drop(Instant now, const PacketHeader& header, const Charge& charge) {
    refuse(now, header, charge, Verdict::kDrop);
  }

  // ---- The control thread

  [[nodiscard]] const Counts& counts(CapId cap) const { return notes_[cap].counts; }
  [[nodiscard]] boost::lockfree::spsc_queue<Arrival>& arrivals() { return arrivals_; }
  [[nodiscard]] const OtherEndDrops& other_end_drops() const { return other_end_drops_; }
  void populate(CapId cap);

 private:
  struct alignas(64) Notes {
    Counts counts;
    std::uint64_t reported_spent;  // Credit spent at the last report.
    std::int64_t other_demand;     // Since then, beside what it has spent.
    std::int64_t reported_slot;
    Instant drained_at;  // When the bucket would be empty, as last seen.
  };

  // One of a packet's caps. Without initialisers, as a route is made for each packet.
  struct Stop {
    CapId cap;
    const LaneTerms* terms;
    std::uint8_t flags;
    MemberKey key;
    std::uint32_t chance;
    bool refuses;

    [[nodiscard]] bool is(std::uint8_t flag) const { return (flags & flag) != 0; }
  };
  struct Route {
    std::array<Stop, kMostCaps> stops;
    std::size_t size = 0;

    [[nodiscard]] Stop* begin() { return stops.data(); }
    [[nodiscard]] Stop* end() { return stops.data() + size; }
  };

  [[nodiscard]] std::uint32_t roll();
  [[nodiscard]] Route route_of(const Charge& charge) const;
  [[nodiscard]] Priority classify(const PacketHeader& header, auto& route);
  [[nodiscard]] Ruling police_along(Instant now, const PacketHeader& header, auto& route);
  [[nodiscard]] Fit fit(Instant now, const Stop& stop, std::uint32_t length, Precedence precedence);
  void book(Instant now, auto& route, std::uint32_t length, Verdict verdict);
  void report(Instant now, const Stop& stop, std::uint32_t length);

  OtherEndDrops other_end_drops_;
  const Lanes& lanes_;
  WorkerCredit worker_credit_;
  CapArray<Notes> notes_;
  bool may_draw_ = false;
  bool current_ = false;
  std::int64_t report_slot_ = 0;
  std::uint64_t random_;
  boost::lockfree::spsc_queue<Arrival> arrivals_;
};

}  // namespace tidegate
