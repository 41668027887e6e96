#pragma once

#include <array>
#include <deque>
#include <memory>
#include <vector>

#include "daemon/relay/next_hop.h"
#include "datapath/backlog_debt.h"
#include "net/clock.h"
#include "packet/header.h"
#include "packet/verdict.h"

namespace tidegate {

// Finds out what the kernel does with the datagrams that one thread sends to one next hop. Linux reports
// success for a datagram that then waits for a neighbour or in a device's queue, and may be dropped there.
//
// Tracing a datagram costs more than sending it. So heavy traffic is only sampled, until a sample is delayed
// or lost. Then every datagram is traced.
class DepartureWatch {
 public:
  // Whom a datagram is billed to, and the caps that it has used. Empty if it is nobody's.
  struct Payer {
    Charge charge{};
    BacklogDebt::Caps caps;
    PacketHeader header;
    Charge joined{};  // The slots that its addresses have gone to while it waits, if any.
  };

  struct Outcome {
    Payer payer;
    bool has_left = false;
    bool is_in_doubt = false;  // The bill may be wrong, for this datagram or for untraced ones near it.
  };

  explicit DepartureWatch(const NextHop& hop) : hop_(hop) {}

  // How many of the next `count` datagrams to trace. The others count as sent untraced.
  [[nodiscard]] std::size_t choose_traced(std::size_t count);

  // That outlet, or the one that stands in for it while it is a dead end. Only poll() changes the answer.
  [[nodiscard]] std::uint8_t in_place_of(std::uint8_t outlet) const;

  // How many more traced datagrams the outlet may be given.
  [[nodiscard]] std::size_t room(std::size_t outlet) const;

  // Takes the trace of a datagram that has been sent. Unless that has left already, poll() will report on it,
  // and the caller may fill in the result until then.
  [[nodiscard]] Payer* follow(std::size_t outlet, std::shared_ptr<Trace> trace);

  void for_each_held(const auto& visit) {
    for (OutletState& outlet : outlets_) {
      for (Followed& one : outlet.followed) visit(one.payer);
    }
  }

  // A queue that refuses some datagrams may drop others unreported.
  void note_refusal();

  // Appends the outcomes that have become known. Call it for each batch: the other calls go by its time.
  void poll(Instant now, std::vector<Outcome>& outcomes);

  [[nodiscard]] bool has_had_stamps() const { return hop_.signs().stamped.load(std::memory_order_relaxed); }

  // Whether the kernel has held a datagram for longer than a working link takes.
  [[nodiscard]] bool is_delayed() const;
  [[nodiscard]] Instant delayed_since() const { return is_delayed() ? oldest_held_ : kNever; }

  // Whether a datagram from this outlet would join a queue that has stopped, or is very long.
  [[nodiscard]] bool is_stalled(std::size_t outlet) const;

  // Outlets may take different paths. This is true when it is time to send a traced probe from each, to find
  // those that a stall has spared.
  [[nodiscard]] bool take_probe_turn();

 private:
  struct Followed {
    std::shared_ptr<Trace> trace;
    Payer payer;
  };
  struct OutletState {
    std::deque<Followed> followed;       // Oldest first.
    Instant newest_departed = kLongAgo;  // When the newest datagram that has left was sent.

    [[nodiscard]] Instant oldest_held() const;
  };

  void note_unproved() const;
  void take_outcomes(Instant now, OutletState& outlet, std::vector<Outcome>& outcomes);
  void note_departure(Instant now, OutletState& outlet, const Trace& trace);
  [[nodiscard]] Outcome judge(Instant now, OutletState& outlet, const Trace& trace);
  [[nodiscard]] Outcome judge_unstamped(Instant now, const Trace& trace);
  [[nodiscard]] bool has_stood_for(Duration span) const;

  const NextHop& hop_;
  std::array<OutletState, NextHop::kOutlets> outlets_;
  std::size_t followed_ = 0;  // In all outlets.
  std::uint64_t dead_ends_ = 0;

  Instant now_ = local_now();  // Of the last poll().
  Instant samples_spent_until_ = kLongAgo;
  Instant traces_all_until_ = kLongAgo;
  Instant last_untraced_ = kLongAgo;

  Instant polled_at_ = kLongAgo;  // The last poll() that looked at the outlets.
  Instant oldest_held_ = kNever;  // When it was sent, as of that poll.
  Instant last_departure_ = kLongAgo;
  Instant vanishing_since_ = kNever;  // When the first datagram was sent that has vanished since then.
  Instant next_probe_ = kLongAgo;

  Duration usual_delay_{};  // The longest that a datagram which left has recently waited.
  Instant usual_delay_until_ = kLongAgo;
};

}  // namespace tidegate
