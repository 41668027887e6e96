#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "base/timers.h"
#include "police/bridge.h"
#include "police/due_list.h"
#include "police/flight.h"
#include "police/gate_table.h"
#include "police/hold_pool.h"
#include "police/tardiness.h"

namespace tidegate {

// Enforces one server's part of every cap. It has no sockets, threads or clock of its own.
//
// A data plane calls admit() for each batch that it receives and release() for the packets held earlier,
// sends what those say to forward, released packets first, and then calls sent(). It makes no other call in
// between. The rest of the interface is for the SliceClient. `now` never goes back.
class Policer {
 public:
  // ---- The packet path (policer.cpp)

  // Fills in one decision for each charge. A packet that either of its caps refuses is charged to neither.
  void admit(Instant now, std::span<const Charge> charges, std::span<Decision> decisions);

  // Appends kForward or kDrop for each held packet whose wait has ended. Due at next_deadline().
  void release(Instant now, std::vector<Decision>& decisions);

  // Drops a held packet: the next release() says so. Does nothing if its wait has ended.
  void evict(Instant now, Ticket ticket);

  // What admit() and release() said to forward has left. If that took long, it is accounted for as of now.
  void sent(Instant now);

  // Packets that have not left by then must be dropped: the share or the tokens that paid for them have run
  // out.
  [[nodiscard]] Instant send_deadline() const;

  [[nodiscard]] Instant next_deadline() const;

  // Lets threads that take turns at the Policer send at the same time. One takes its batch away after
  // admit(), and puts it back for sent(). Meanwhile others may call admit() and sent() alone, and admit()
  // only until the batch is kFlightOverlap old or past its deadline.
  void swap_flight(Flight& flight) { std::swap(flight_, flight); }

  // send_deadline() for such a batch. Those in the air together may all leave at the last moment, so the
  // share must be held for as much longer as they took to earn.
  [[nodiscard]] Instant overlapping_send_deadline() const {
    return std::min(send_deadline(), rung_end() - kFlightOverlap);
  }

  // ---- Slices, tokens and reports (policer_control.cpp)

  // A zero cap marks an unused slot.
  void set_limits(Instant now, GroupId group, const GroupLimits& limits);
  void set_tenure(Instant now, const Tenure& tenure);
  void set_default_slice(Instant now, Share slice, Instant since);

  // Returns the time from which whatever was given up is free for others.
  Instant set_terms(Instant now, CapId cap, const Terms& terms, Instant since);
  void suspect_move(Instant now, CapId cap) { gates_.open(now, cap).demand.suspect_move(now); }
  void add_tokens(Instant now, CapId cap, const Tokens& tokens);

  // Gives up every slice, the default included.
  void forfeit(Instant now);

  // Ends all tokens and overdrafts, and lists what a new owner must know.
  [[nodiscard]] std::vector<Holding> meet_owner(Instant now);

  [[nodiscard]] bool has_reports() const { return !reports_due_.empty(); }

  // The owner gives no tokens over so long a path, so packets between two caps need slices.
  void set_owner_far(bool far) { owner_far_ = far; }

  [[nodiscard]] Duration tardiness() const { return tardiness_.extra(); }

  // Since when the next ask has been wanted; kNever if none is.
  [[nodiscard]] Instant asking_since() const;

  // Whether an ask has more at stake than the reports that are due.
  [[nodiscard]] bool asks_come_first() const { return asks_due_.has_dense() && !reports_due_.has_dense(); }
  [[nodiscard]] Report next_report(Instant now);
  [[nodiscard]] Report report(Instant now, CapId cap);

  // With `urgent_only`, packets that the slice will send before long are not asked for. May ask for nothing.
  [[nodiscard]] Report next_ask(Instant now, bool urgent_only);

  // ---- Inspection

  [[nodiscard]] Rung rung(Instant now) const { return gates_.stance().tenure.rung(now); }
  [[nodiscard]] const Terms& terms(CapId cap) const { return gates_.terms(cap); }
  [[nodiscard]] Share default_slice() const { return gates_.default_slice(); }
  [[nodiscard]] const GroupLimits& limits(GroupId group) const { return gates_.limits(group); }

  // The fraction of a cap that this server may use now, without tokens and overdraft.
  [[nodiscard]] double usable_fraction(Instant now, CapId cap) const;

  // Appends the caps that had traffic since the last call, and resets their counts.
  void collect_usage(Instant now, std::vector<Usage>& usage) { gates_.collect_usage(now, usage); }

 private:
  using Gates = absl::InlinedVector<Gate*, 2>;
  using GatePair = std::array<Gate*, 2>;

  [[nodiscard]] Instant rung_end() const { return gates_.stance().tenure.end_of(gates_.stance().rung); }
  [[nodiscard]] Instant next_timer() const { return std::min(timers_.next(), bridge_timers_.next()); }
  void wake(Gate& gate, Instant at) { timers_.wake(gate.cap, gate, at); }
  void keep_up(Instant now);
  [[nodiscard]] std::uint64_t spend_credit(Instant now, std::span<Charge> charges,
                                           std::span<Decision> decisions);
  [[nodiscard]] Decision admit_slowly(Instant now, Charge charge);
  [[nodiscard]] Decision pass_gates(Instant now, const Caps& caps, std::uint32_t length, bool ghost);
  [[nodiscard]] bool can_pay(Instant now, Gate& gate, std::uint32_t length);
  void pay(Instant now, Gate& gate, std::uint32_t length, bool ghost);

  // ---- Held packets (policer_queues.cpp)
  [[nodiscard]] Decision hold(Instant now, const Caps& caps, const Gates& closed, std::uint32_t length,
                              bool ghost);
  [[nodiscard]] bool is_torrent(const Gate& gate, Duration patience) const;
  void count_demand(Instant now, const Caps& caps, std::uint32_t length);
  void join_queue(Instant now, Gate& gate, Ticket ticket);
  void count_drop(Instant now, Gate& refuser, std::uint32_t length, bool burst) const;
  void serve(Instant now, Gate& gate);
  void drop_expired(Instant now, Gate& gate);
  [[nodiscard]] Instant forward_paid(Instant now, Gate& gate);
  [[nodiscard]] Instant expiry(Instant now, const Gate& gate, const HeldPacket& packet) const;
  [[nodiscard]] bool pay_other_gate(Instant now, const Gate& gate, Waiter waiter);
  void drop_older(Instant now, const HeldPacket& packet);
  [[nodiscard]] static Gate& first_to_wait_at(std::span<Gate* const> gates);
  [[nodiscard]] static Gate& fuller(GatePair gates) {
    return *gates[gates[1]->load > gates[0]->load ? 1 : 0];
  }
  void drop_held(Instant now, CapId served, Waiter waiter, Gate& refuser);
  void end_hold(Instant now, CapId served, Waiter waiter, Verdict verdict);
  [[nodiscard]] Instant busy_until(Instant now, const Gate& gate) const;
  [[nodiscard]] Duration patience(Instant now, const Gate& gate) const;

  // ---- Packets between two caps (policer_bridges.cpp)
  [[nodiscard]] GatePair open_both(Instant now, CapPair caps);
  [[nodiscard]] bool needs_bridge(GatePair gates) const;
  [[nodiscard]] bool takes_bridge(Instant now, const Caps& caps);
  [[nodiscard]] bool is_bridged(const Caps& caps) const;
  [[nodiscard]] Decision hold_on_bridge(Instant now, const Caps& caps, std::uint32_t length);
  void serve(Instant now, CapPair pair, Bridge& bridge);
  [[nodiscard]] Instant serve_first(Instant now, Bridge& bridge, GatePair gates);
  [[nodiscard]] Instant first_turn(Instant now, const Bridge& bridge) const;
  void leave_bridge(Instant now, Bridge& bridge, GatePair gates);
  void take_off_bridge(Instant now, const HeldPacket& packet);
  static Waiter take_first(Bridge& bridge, GatePair gates);
  [[nodiscard]] bool has_joint_tokens(Instant now, const HeldPacket& packet) const;
  void add_joint_tokens(Instant now, CapId cap, const Tokens& tokens);
  void plead_for_slices(Instant now, Bridge& bridge, GatePair gates);
  [[nodiscard]] Report next_joint_ask(Instant now);
  void wake(CapPair pair, Bridge& bridge, Instant at) { bridge_timers_.wake(pair, bridge, at); }
  void wake_bridges(Instant now, CapId cap = 0);
  void serve_bridges(Instant now);
  void close_idle_bridges(Instant now);

  // ---- Reports and asks (policer_control.cpp)
  void review(Instant now, Gate& gate, bool strained);
  void queue_report(Instant now, Gate& gate);
  void queue_ask(Instant now, Gate& gate);
  [[nodiscard]] bool holds_new_train(Instant now, const Gate& gate) const;
  [[nodiscard]] Report ask_for(Instant now, Gate& gate, bool urgent_only);
  [[nodiscard]] bool wants_tokens(Instant now, Gate& gate, bool urgent_only);

  GateTable gates_;
  HoldPool held_;
  std::vector<Decision> released_;
  Timers<CapId> timers_;
  DueList reports_due_;
  bool owner_far_ = false;
  Tardiness tardiness_;
  DueList asks_due_;
  Ring<CapId> trains_due_;  // These asks go before all others.
  std::map<CapPair, Bridge> bridges_;
  Timers<CapPair> bridge_timers_;
  Ring<std::pair<Instant, CapPair>> joint_asks_due_;  // Each with the time since when.
  std::uint32_t token_epoch_ = 0;
  Instant next_sweep_ = kLongAgo;
  Instant full_since_ = kLongAgo;  // Others may have been headless before this.
  Flight flight_;
};

}  // namespace tidegate
