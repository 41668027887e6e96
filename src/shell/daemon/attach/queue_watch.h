#pragma once

#include <map>
#include <string>
#include <thread>
#include <vector>

#include "daemon/attach/class_probes.h"
#include "daemon/attach/collectors.h"
#include "daemon/attach/layout.h"
#include "daemon/attach/queue_board.h"
#include "daemon/attach/queue_surcharge.h"
#include "daemon/attach/sibling_watch.h"
#include "daemon/attach/wait_gauge.h"
#include "net/clock.h"

namespace tidegate::attach {

// A thread that reads the counters of the devices' queues, and tells the programs where packets wait or are
// lost after they have paid. See ExitState.
class QueueWatch {
 public:
  QueueWatch(const Program& program, QueueBoard& board, std::vector<std::string> attached);

  // Whether it has run for a second, after which its surcharges no longer rest on guesses about the time
  // before its start.
  [[nodiscard]] bool has_seen_a_second() const { return local_now() > started_at_ + 1100ms; }

  // Whether members have lately used an exit that is not proved.
  [[nodiscard]] bool has_unproved_exit() const { return local_now() < unproved_at_.load() + 10s; }

 private:
  // The qdiscs of one device. The counts are those of its root, which include all others.
  struct Queues {
    std::map<std::uint32_t, QueueSurcharge> by_parent;
    QueueSurcharge::Counts counts;
    std::uint32_t drops = 0;      // Ever.
    std::uint32_t new_drops = 0;  // Since the last look.
    Instant empty_at = kLongAgo;
    Duration longest_wait = Duration::max();  // Since the last look.
    bool is_per_ring = false;             // The root has a child for each of the driver's transmit queues.
    bool may_drop_later = false;          // Some qdisc may drop a packet that it has taken.
    bool is_timed = false;                // As in Layout.
    KernelQueue in_order;                 // What those hold that any cap's packets may pass...
    std::vector<KernelQueue> in_classes;  // ...and each of the others that is slow.
  };

  // Whether other outgoing filters or programs come after the bill. No queue counts what they drop.
  enum class Filters : std::uint8_t { kUnknown, kNone, kSome };

  // One item of SharedMemory::exits.
  struct Place {
    std::vector<Exit> exits;
    std::uint32_t refusals = 0;
    Instant troubled_at = kLongAgo;
    Instant used_at = kLongAgo;
    Filters filters = Filters::kUnknown;
    Instant filters_due = kLongAgo;
    bool expects_loss = false;
    bool holds_members =
        false;  // Or has in the last second: members' packets may be what its surcharge is for.
  };

  struct Driver {
    std::uint32_t drops = 0;
    std::uint32_t sent = 0;
    std::uint32_t refusals = 0;
    Instant read_at;
  };

  void check_drivers(Instant now);
  void check_next_filters(Instant now, std::uint64_t notices);
  void check_siblings(Instant now);
  void run(const std::stop_token& stop);
  [[nodiscard]] bool learn_from_packets();
  [[nodiscard]] bool check_next_guard(Instant now);
  void place_exits();
  void expect_returns();
  void rule_out_detours(std::uint64_t notices);
  [[nodiscard]] bool publish_traits(const Exit& exit, ExitState& state) const;
  [[nodiscard]] std::size_t read_queues();
  void name_unproved(int index);
  void publish(Instant now);
  KernelQueue set_surcharge(Instant now, Place& place, ExitState& state);
  [[nodiscard]] ClassProbes::SlowClasses slow_classes() const;
  void account_for(std::int64_t drops, std::int64_t refusals);

  SharedMemory& shared_;
  const Fd& notice_filter_;
  QueueBoard& board_;
  ClassProbes probes_;
  WaitGauge waits_;
  SiblingWatch siblings_;
  CollectorWatch collectors_;
  Layout layout_;
  std::vector<Exit> exits_;
  Instant siblings_seen_at_ = local_now();
  Instant guard_due_ = kLongAgo;
  std::size_t guards_checked_ = 0;
  std::set<int> named_;  // The unproved exits that the log has named.
  std::atomic<Instant> unproved_at_ = kLongAgo;
  Instant started_at_ = local_now();
  Instant looked_at_ = started_at_ - 3s;  // So a backlog from before the start is taken to be old.
  std::map<int, Queues> queues_;          // By device, for those that have any.
  std::map<int, Instant> discarded_;      // Backlogs that have just vanished, and when each had begun.
  std::map<int, Driver> drivers_;
  std::map<std::size_t, Place> places_;
  std::int64_t unexplained_drops_ = 0;
  std::jthread thread_;
};

}  // namespace tidegate::attach
