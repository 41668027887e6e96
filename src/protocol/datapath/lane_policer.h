#pragma once

#include <boost/lockfree/spsc_queue.hpp>
#include <span>

#include "datapath/backlog_debt.h"
#include "datapath/lane_rules.h"
#include "datapath/other_end_drops.h"
#include "enforce/worker_credit.h"
#include "packet/header.h"
#include "packet/verdict.h"
#include "policy/messages.h"

namespace tidegate {

class AddressTable;
class Lanes;

// What one worker decides by itself: the packets whose caps all have lanes. It takes no lock and allocates
// nothing.
class LanePolicer {
 public:
  using Overflows = LaneOverflows;
  using Ruling = LaneRuling;

  // On the control thread, before any batch. In a batch, its thread must be a reader of `addresses`.
  LanePolicer(Lanes& lanes, const AddressTable& addresses, std::uint64_t seed);

  [[nodiscard]] WorkerCredit& worker_credit() { return worker_credit_; }
  [[nodiscard]] const WorkerCredit& worker_credit() const { return worker_credit_; }

  // Unless the server's configuration is `current`, no credit in hand passes a packet that no cap is enforced
  // on.
  void begin(Instant now, bool current);
  [[nodiscard]] bool is_current() const { return current_; }
  [[nodiscard]] bool may_draw() const { return may_draw_; }

  // These are for a packet that the credit in hand does not simply pay for. The first starts reading what the
  // second will need.
  void prefetch(CapId cap, const PacketHeader& header) const;
  [[nodiscard]] Ruling police(Instant now, const PacketHeader& header, const Charge& charge);

  // For a packet that is about to be held: see LaneRules.
  [[nodiscard]] bool screen(Instant now, PacketHeader& header, const Charge& charge);

  [[nodiscard]] bool has_lanes(const Charge& charge) const;
  [[nodiscard]] bool is_enforced(const Charge& charge) const;
  [[nodiscard]] bool meets_lane(const Charge& charge, std::uint8_t flags) const;  // Enforced, with them all.
  [[nodiscard]] LaneQueue queue_at(Overflows overflowed) const;

  // See Worker.
  [[nodiscard]] std::size_t fit_in_one_call(std::span<const Charge> charges) const;
  [[nodiscard]] BacklogDebt::Caps enforced_caps(const Charge& charge) const;

  // Counts a packet as demand while it waits for police(), which stop_waiting() must precede.
  void start_waiting(Instant now, const PacketHeader& header, const Charge& charge);
  void stop_waiting(const Charge& charge);

  // The first packet of a line has waited for so long, and these lanes still have no room for it.
  void note_wait(Instant now, Overflows overflowed, Duration waited);

  // Books a packet that can be neither policed nor held. Only one that no cap is enforced on may pass.
  void refuse(Instant now, const PacketHeader& header, const Charge& charge, Verdict verdict);
  void drop(Instant now, const PacketHeader& header, const Charge& charge) {
    refuse(now, header, charge, Verdict::kDrop);
  }

  // ---- The control thread

  [[nodiscard]] const LaneCounts& counts(CapId cap) const { return notes_[cap].counts; }
  [[nodiscard]] Instant queued_until(CapId cap) const { return notes_[cap].queued_until.get(); }
  [[nodiscard]] boost::lockfree::spsc_queue<Arrival>& arrivals() { return arrivals_; }
  [[nodiscard]] const OtherEndDrops& other_end_drops() const { return other_end_drops_; }
  [[nodiscard]] OtherEndDrops& other_end_drops() { return other_end_drops_; }
  [[nodiscard]] const CapMarks& drop_marks() const { return drop_marks_; }  // Of enforced caps.
  void populate(CapId cap);

 private:
  friend class LaneRules<LanePolicer>;

  struct alignas(64) Notes : LaneNotes {
    Published<Instant> queued_until;  // About when the packets that wait here will have left.
  };

  using Stop = LaneStop;
  struct Route {
    std::array<Stop, kMostCaps> stops;
    std::size_t size = 0;

    [[nodiscard]] Stop* begin() { return stops.data(); }
    [[nodiscard]] Stop* end() { return stops.data() + size; }
    [[nodiscard]] const Stop* begin() const { return stops.data(); }
    [[nodiscard]] const Stop* end() const { return stops.data() + size; }
  };

  [[nodiscard]] Route route_of(const Charge& charge) const;
  [[nodiscard]] LaneRules<LanePolicer> rules() { return LaneRules(*this); }

  // ---- For those rules

  [[nodiscard]] const Bucket& bucket(const Stop& stop) const;
  [[nodiscard]] Chance chance(const Stop& stop) const;
  [[nodiscard]] MemberKey member_key(const Address& address) const;
  [[nodiscard]] LaneNotes& notes(const Stop& stop) { return notes_[stop.cap]; }
  [[nodiscard]] bool drops_overflow(const Stop& stop, bool is_tcp) const;
  [[nodiscard]] Duration queue_wait(Instant now, const Stop& stop) const {
    return queued_until(stop.cap) - now;
  }
  [[nodiscard]] bool has_credit(const Stop& stop, std::uint32_t length) const {
    return worker_credit_.has(stop.cap, length);
  }
  [[nodiscard]] bool try_draw(Instant now, const Stop& stop, std::uint32_t length, Duration limit,
                              bool set_aside) {
    return worker_credit_.try_draw(now, stop.cap, length, stop.terms->draw_bytes.get(), limit, set_aside);
  }
  void waive(const Stop& stop, bool set_aside) { worker_credit_.waive(stop.cap, set_aside || !current_); }
  void spend(const Stop& stop, std::uint32_t length) { worker_credit_.spend(stop.cap, length); }
  [[nodiscard]] std::uint64_t spent(const Stop& stop) const { return worker_credit_.spent(stop.cap); }
  void sample(Instant now, const Stop& stop, std::uint32_t length, std::uint64_t demand, bool has_passed);
  void report(Instant now, const Stop& stop, std::uint32_t length, bool is_tcp);
  static void blur(const auto& /*route*/) {}
  void note_counts(const Stop& stop) { drop_marks_.mark(stop.cap); }
  void note_drop(auto& route, const Stop& refuser, std::uint32_t length);
  [[nodiscard]] std::int64_t report_slot() const { return report_slot_; }
  [[nodiscard]] bool try_report(const Arrival& arrival);
  [[nodiscard]] std::uint64_t& random() { return random_; }

  OtherEndDrops other_end_drops_;
  CapMarks drop_marks_;
  const Lanes& lanes_;
  const AddressTable& addresses_;
  WorkerCredit worker_credit_;
  CapArray<Notes> notes_;
  bool may_draw_ = false;
  bool current_ = false;
  bool has_scopes_ = false;  // The table, as the batch began.
  std::int64_t report_slot_ = 0;
  std::uint64_t random_;
  boost::lockfree::spsc_queue<Arrival> arrivals_;
};

}  // namespace tidegate
